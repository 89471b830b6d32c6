package memory

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
)

// Direct I/O pins a page, which counts as a write, and fills it later without a fault. So the protection of a page
// proves nothing about a copy that was made before the transfers that preceded the protection had ended.

// AIORingPath is the path of the mapping that each Linux AIO context has.
const AIORingPath = "/[aio] (deleted)"

// ErrTransfersPending is the result of a FreezeFunc without a visit that knows of an AIO context, whose ring need not be mapped.
var ErrTransfersPending = errors.New("the process has a Linux AIO context")

// waitForTransfers reports whether all I/O into the memory of a process that began before the call has ended.
//
// A freeze ends synchronous I/O, but not the requests of a Linux AIO context. io_destroy unmaps the ring and then waits
// for them uninterruptibly, so the search for a ring precedes the freeze.
func waitForTransfers(ctx context.Context, pid int, freeze FreezeFunc) (haveEnded bool, err error) {
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	if err != nil || bytes.Contains(mappings, []byte(" "+AIORingPath+"\n")) {
		return false, err
	}
	if err = freeze(ctx, nil); errors.Is(err, ErrTransfersPending) {
		return false, nil
	}
	return err == nil, err
}
