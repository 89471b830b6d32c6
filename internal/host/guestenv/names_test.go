package guestenv

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestOwnerIsResolvedByTheHostsNameService(t *testing.T) {
	directory := t.TempDir()
	const getent = `#!/bin/sh
case "$1 $2" in
"passwd 61001") echo 'ingrid:secret:61001:61002:Ingrid:/home/ingrid:/bin/tcsh' ;;
"group 61002") echo 'hydrology:*:61002:ingrid' ;;
*) exit 2 ;;
esac
`
	if err := os.WriteFile(filepath.Join(directory, "getent"), []byte(getent), 0o700); err != nil {
		t.Fatal(err)
	}
	t.Setenv("PATH", directory)
	for uid, expected := range map[uint32]string{61001: "ingrid:x:61001:61002:Ingrid:/home/ingrid:/bin/tcsh", 61003: ""} {
		config, err := BuildSandboxConfig(&gangpb.Job{Owner: &gangpb.Owner{Uid: uid, Gid: 61002}, Spec: &gangpb.JobSpec{}}, directory, nil)
		if err != nil || config.UserEntry != expected || config.GroupEntry != "hydrology:x:61002:ingrid" {
			t.Errorf("UID %d: entries %q and %q, error %v; expected %q and the group hydrology", uid, config.UserEntry, config.GroupEntry, err, expected)
		}
	}
}
