package fsvolume

import "testing"

func TestOnlyGrowthCountsAsNewOutput(t *testing.T) {
	const size = 1 << 20
	volume := New(Config{ScratchDirectory: t.TempDir()})
	defer volume.Close()
	write := func(inode uint64) ObjectKey {
		id, _, err := volume.WriteAt(inode, make([]byte, size), 0)
		if err != nil {
			t.Fatal(err)
		}
		return ObjectKey{inode, id}
	}
	expect := func(description string, expected bool) {
		if volume.deletions.Wait(); volume.HasNewOutput(size) != expected {
			t.Errorf("HasNewOutput is %t after %s", !expected, description)
		}
	}
	first := write(2)
	expect("a new file", true)
	snapshot, _ := volume.Snapshot()
	snapshot.Discard()
	write(2)
	expect("a rewrite", false)
	write(3)
	volume.DeleteObject(first, false)
	expect("a replacement", false)
}
