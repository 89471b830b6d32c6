package state

import "testing"

func TestOutdatedLogIsNotUsedAgain(t *testing.T) {
	config := newConfig(t)
	member := openStore(t, config).backend.(*embedded)
	if !hasMemberData(config.Directory) {
		t.Fatal("hasMemberData is false for a running member")
	}
	defer func() {
		if recover() == nil || hasMemberData(config.Directory) {
			t.Error("expected a panic, and no member data afterward")
		}
	}()
	member.server.Logger().Sugar().Panicf("tocommit(%d) is out of range [lastIndex(%d)]", 18, 16)
}
