package memory

import (
	"bytes"
	"context"
	"fmt"
	"os"
)

// Direct I/O pins a page, which counts as a write, and fills it later without a fault. So the protection of a page
// proves nothing about a copy that was made before the transfers that preceded the protection had ended.

// AIORingPath is the path of the mapping that each Linux AIO context has.
const AIORingPath = "/[aio] (deleted)"

// waitForTransfers reports whether all I/O into the memory of a process that began before the call has ended.
//
// A freeze ends synchronous I/O, but not the requests of a Linux AIO context. io_destroy unmaps the ring and then waits
// for them uninterruptibly, so the search for a ring precedes the freeze.
func waitForTransfers(ctx context.Context, pid int, freeze FreezeFunc) (haveEnded bool, err error) {
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	if err != nil || bytes.Contains(mappings, []byte(" "+AIORingPath+"\n")) {
		return false, err
	}
	err = freeze(ctx, nil)
	return err == nil, err
}
