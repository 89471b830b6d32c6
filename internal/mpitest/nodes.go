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

// NewMultiNodeCommand is NewPlainCommand for nodeCount nodes of ranksPerNode ranks, which all run on this machine.
func (i Implementation) NewMultiNodeCommand(ctx context.Context, t testing.TB, nodeCount, ranksPerNode int, arguments ...string) *exec.Cmd {
	shell := filepath.Join(t.TempDir(), "shell")
	if err := os.WriteFile(shell, []byte(remoteShell), 0o700); err != nil { //nolint:gosec // It is a program.
		t.Fatal(err)
	}
	var hosts []string
	for index := range nodeCount {
		hosts = append(hosts, "node"+strconv.Itoa(index)+".localhost:"+strconv.Itoa(ranksPerNode))
	}
	options := []string{"-launcher", "fork", "-hosts", strings.Join(hosts, ",")}
	if strings.HasPrefix(i.Name, "openmpi") {
		options = []string{"--mca", "plm_rsh_agent", shell, "--mca", "oob_tcp_if_include", "lo", "--hostfile", writeHostFile(t, hosts)}
	}
	command := i.NewPlainCommand(ctx, append(options, arguments...)...)
	command.Env = slices.DeleteFunc(command.Env, func(entry string) bool { return entry == "MPIR_CVAR_NOLOCAL=1" })
	command.Env = append(command.Env, "UCX_TLS=tcp,self,sm", "UCX_NET_DEVICES=lo", "PRTE_MCA_prte_if_include=lo")
	return command
}

func writeHostFile(t testing.TB, hosts []string) string {
	path := filepath.Join(t.TempDir(), "hosts")
	if err := os.WriteFile(path, []byte(strings.ReplaceAll(strings.Join(hosts, "\n"), ":", " slots=")+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
