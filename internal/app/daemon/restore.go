package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/manager"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// GetAuthorityDirectory returns configured, or else the default for a manager's data directory.
func GetAuthorityDirectory(dataDirectory, configured string) string {
	return cmp.Or(configured, filepath.Join(dataDirectory, "authority"))
}

// RestoreManager prepares the data directory of a manager that is not running and has no records.
// It never replaces another cluster's authority.
func RestoreManager(dataDirectory, authorityDirectory string, backup *statepb.Backup) error {
	authority, err := pki.ParseAuthority(backup.GetAuthorityCertificate(), backup.GetAuthorityKey())
	if err != nil {
		return err
	}
	lock, err := LockDirectory(dataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	directory := GetAuthorityDirectory(dataDirectory, authorityDirectory)
	existing, err := pki.LoadAuthority(directory)
	if err == nil && existing.GetFingerprint() != authority.GetFingerprint() {
		return fmt.Errorf("%s holds the authority of another cluster; move it away", directory)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := manager.StageBackup(dataDirectory, backup); err != nil {
		return err
	}
	return authority.Save(directory)
}
