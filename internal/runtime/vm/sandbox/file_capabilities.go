package sandbox

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// allFileCapabilities is the mask of the init's capabilities that override the permissions of files.
const allFileCapabilities = 1<<unix.CAP_DAC_READ_SEARCH | 1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_CHOWN | 1<<unix.CAP_FOWNER

// setFileCapabilities makes mask the part of allFileCapabilities that is effective for the calling thread.
func setFileCapabilities(mask uint32) error {
	_, err := exchangeFileCapabilities(mask)
	return err
}

// runWithFileCapabilities is setFileCapabilities for the duration of function.
func runWithFileCapabilities(mask uint32, function func() error) error {
	previousMask, err := exchangeFileCapabilities(mask)
	if err != nil {
		return err
	}
	return errors.Join(function(), setFileCapabilities(previousMask))
}

func exchangeFileCapabilities(mask uint32) (previousMask uint32, err error) {
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var data [2]unix.CapUserData
	if err = unix.Capget(&header, &data[0]); err == nil {
		previousMask, data[0].Effective = data[0].Effective&allFileCapabilities, data[0].Effective&^allFileCapabilities|mask
		err = unix.Capset(&header, &data[0])
	}
	if err != nil {
		return 0, fmt.Errorf("set the effective file capabilities to %#x: %w", mask, err)
	}
	return previousMask, nil
}
