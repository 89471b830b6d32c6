package guestenv

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/gang-cluster/gang/api/gangpb"
)

// MissingMountError says that this host cannot resolve a mount of the job.
type MissingMountError struct {
	Path string
	Err  error
}

func (e *MissingMountError) Error() string { return fmt.Sprintf("mount %s: %v", e.Path, e.Err) }

func (e *MissingMountError) Unwrap() error { return e.Err }

// FindMissingMountCause returns nil unless err is a MissingMountError that other hosts may not have.
func FindMissingMountCause(err error, hostName string) *gangpb.Cause {
	missing, isMissing := errors.AsType[*MissingMountError](err)
	if !isMissing || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return &gangpb.Cause{Kind: gangpb.CauseHostError, Host: hostName, MissingPath: missing.Path}
}
