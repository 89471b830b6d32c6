package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// The initializer of this package blocks on the kernel's rtnl lock, in every command.
const etcdEmbedPackage = "go.etcd.io/etcd/server/v3/embed"

func TestCommandDoesNotImportEtcdEmbed(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	if slices.Contains(strings.Fields(string(output)), etcdEmbedPackage) {
		t.Errorf("the command imports %s", etcdEmbedPackage)
	}
}
