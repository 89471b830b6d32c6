package mpitest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// remoteShell stands in for ssh. It runs the command on this machine, under the host name that it is given.
const remoteShell = `#!/bin/sh
while [ "${1#-}" != "$1" ]; do shift; done
name=$1
shift
exec unshare --uts sh -c "hostname $name; $*"
`

// networkSetup adds an interface to a new network namespace, because Open MPI 5 does not link nodes through lo.
const networkSetup = `ip link set lo up
ip link add first type veth peer name second
ip address add 192.0.2.1/24 dev first
ip link set first up
ip link set second up
exec "$@"`

// NewMultiNodeCommand is NewPlainCommand for nodeCount nodes of ranksPerNode ranks, which all run on this machine.
func (i Implementation) NewMultiNodeCommand(ctx context.Context, t testing.TB, nodeCount, ranksPerNode int, arguments ...string) *exec.Cmd {
	shell := filepath.Join(t.TempDir(), "shell")
	if err := os.WriteFile(shell, []byte(remoteShell), 0o700); err != nil { //nolint:gosec // It is a program.
		t.Fatal(err)
	}
	var hosts []string
	for index := range nodeCount {
		hosts = append(hosts, "virtual"+strconv.Itoa(index)+":"+strconv.Itoa(ranksPerNode))
	}
	options := []string{"-launcher", "fork", "-hosts", strings.Join(hosts, ",")}
	if strings.HasPrefix(i.Name, "openmpi") {
		options = []string{"--mca", "plm_rsh_agent", shell, "--map-by", "slot", "--hostfile", writeHostFile(t, hosts)}
	}
	command := i.NewPlainCommand(ctx, append(options, arguments...)...)
	command.Args = slices.Concat([]string{"unshare", "--net", "sh", "-ec", networkSetup, "sh"}, command.Args)
	command.Path, command.Err = exec.LookPath("unshare")
	command.Env = slices.DeleteFunc(command.Env, func(entry string) bool { return entry == "MPIR_CVAR_NOLOCAL=1" })
	command.Env = append(command.Env, "UCX_TLS=tcp,self,sm", "UCX_NET_DEVICES=lo")
	return command
}

func writeHostFile(t testing.TB, hosts []string) string {
	path := filepath.Join(t.TempDir(), "hosts")
	if err := os.WriteFile(path, []byte(strings.ReplaceAll(strings.Join(hosts, "\n"), ":", " slots=")+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
