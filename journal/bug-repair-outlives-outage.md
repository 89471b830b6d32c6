# A repair continues after the silent holder has returned

- **Found by** the run of `night --runs sequence` on nine machines.
- **Symptom.** A host was silent for 15 s. The repair of an image that it held began after 3 s, continued for 33 s after its return, and left a third copy of 7.5 GiB on a spare host.
  At the lab's density, each short outage would copy 18 such images, and take the room that a restart or a redirected save needs.
- **Cause.** A repair was canceled only if its image was obsolete or its hosts were down.
- **Fix.** A repair that started for lack of holders ends when the image has enough again. Starting at once stays, since nobody knows then whether the host will return.
- **Test.** `TestRepairEndsWhenTheSilentHolderReturns`.
