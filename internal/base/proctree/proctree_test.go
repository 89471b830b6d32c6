package proctree

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"testing"
)

func TestListTreeFindsAChildUntilItIsReaped(t *testing.T) {
	child := exec.Command("sleep", "60")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	tree := ListTree(os.Getpid())
	_ = child.Process.Kill()
	_ = child.Wait()
	if expected := []int{os.Getpid(), child.Process.Pid}; !slices.Equal(tree, expected) {
		t.Errorf("tree is %v, expected %v", tree, expected)
	}
	if threads := ListThreads(child.Process.Pid); len(threads) > 0 {
		t.Errorf("a reaped process has threads %v", threads)
	}
}

func FuzzParseIDs(f *testing.F) {
	f.Add("12 0 -1 x\n7\n")
	f.Fuzz(func(t *testing.T, text string) {
		if ids := ParseIDs(text); len(ids) > 0 && slices.Min(ids) <= 0 {
			t.Errorf("IDs are %v, expected positive ones", ids)
		}
	})
}

func FuzzParseInnermostPID(f *testing.F) {
	f.Add("model", uint32(2))
	f.Fuzz(func(t *testing.T, suffix string, pid uint32) {
		parseInnermostPID(suffix)
		if actual := parseInnermostPID(fmt.Sprintf("Name:\tmodel\nNStgid:\t900\t%d\n%s", pid, suffix)); actual != pid {
			t.Errorf("PID is %d, expected %d", actual, pid)
		}
	})
}
