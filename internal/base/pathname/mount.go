package pathname

import "errors"

// CheckMountable returns an error if a job cannot mount the clean, absolute host path.
func CheckMountable(path string) error {
	switch {
	case path == "/":
		return errors.New("a job has its own root directory; mount the directories that it needs")
	case IsWithin(path, "/proc") || path == "/dev":
		return errors.New("a job has its own /proc and /dev")
	}
	return nil
}
