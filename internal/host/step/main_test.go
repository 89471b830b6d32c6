package step

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// A launcher runs from this package's initializer. With gRPC among its imports, etcd's initializers precede that too, which adds 5 ms to each step.
func TestPackageDoesNotImportGRPC(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	if slices.Contains(strings.Fields(string(output)), "google.golang.org/grpc") {
		t.Error("package step imports google.golang.org/grpc, directly or not")
	}
}
