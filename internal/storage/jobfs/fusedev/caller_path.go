package fusedev

import (
	"bytes"

	"golang.org/x/sys/unix"
)

// ReadPathArgument returns the string at argument index of call, or "".
func (r Request) ReadPathArgument(call SystemCall, index int) (text string) {
	_ = r.device.runIsolated(func() error { // After a failure, the path is unknown.
		var data []byte
		// The page after the string may be unmapped.
		for address := call.Arguments[index]; len(data) < unix.PathMax; address = (address + pageSize) &^ (pageSize - 1) {
			part := make([]byte, pageSize-address%pageSize)
			if !call.transferMemory(unix.ProcessVMReadv, part, unix.RemoteIovec{Base: uintptr(address), Len: len(part)}) {
				break
			}
			head, _, isComplete := bytes.Cut(part, []byte{0})
			if data = append(data, head...); isComplete {
				text = string(data)
				break
			}
		}
		return nil
	})
	return text
}
