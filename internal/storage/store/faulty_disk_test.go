package store

import "testing"

func TestAvoidedDiskRefusesCopiesUntilItIsUsedAgain(t *testing.T) {
	primary, replica, older := startPair(t, mebibyte)
	replica.AvoidDisk(true)
	usedBytes := replica.getUsedBytes()
	newer := primary.write(t, older, replica.address, change{data: generateData(newRandom(2), mebibyte)})
	_, err := newer.Replicate(t.Context(), replica.address, Generation{1, 2})
	checkError(t, err, ErrRemoteFailure)
	if actual := replica.getUsedBytes(); actual != usedBytes {
		t.Errorf("the avoided disk has %d bytes, expected %d", actual, usedBytes)
	}
	replica.AvoidDisk(false)
	replicate(t, newer.Image, replica, 2)
	replica.cutPower(t).checkHeld(t, newer)
}

func TestAvoidedDiskIsReadOnlyIfNoPeerHasTheBlocks(t *testing.T) {
	primary, replica, older := startPair(t, mebibyte)
	newer := primary.write(t, older, "", change{data: generateData(newRandom(2), mebibyte)})
	primary.AvoidDisk(true)
	servedBytes := replica.servedBytes.Load()
	checkContents(t, older.Image, older.model)
	if actual := replica.servedBytes.Load() - servedBytes; actual < mebibyte/2 {
		t.Errorf("the replica has served %d bytes, expected at least %d", actual, mebibyte/2)
	}
	checkContents(t, newer.Image, newer.model)
}

func TestBlocksLeaveTheHeadroomFree(t *testing.T) {
	const capacity, headroomBytes = 8 * mebibyte, 4 * mebibyte
	primary, replica, older := startPair(t, mebibyte)
	rewrite := change{data: generateData(newRandom(2), 4*mebibyte)}
	replica.disk.SetCapacity(capacity)
	replica.headroomBytes = headroomBytes
	_, err := primary.write(t, older, "", rewrite).Replicate(t.Context(), replica.address, Generation{1, 2})
	checkError(t, err, ErrDiskFull)
	if freeBytes, _ := replica.disk.GetFreeBytes(""); freeBytes < headroomBytes {
		t.Errorf("%d bytes are free, expected at least %d", freeBytes, headroomBytes)
	}
}
