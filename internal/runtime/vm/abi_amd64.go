package vm

import "encoding/binary"

// Sizes of kernel structures.
const (
	signalCount       = 64
	signalSetSize     = 8
	signalActionSize  = 32
	signalStackSize   = 24
	timerSettingSize  = 32 // struct itimerval and struct itimerspec
	resourceCount     = 16
	resourceLimitSize = 16
	resourceUsageSize = 144
	threadNameSize    = 16
	statSize          = 144
)

// encodeEpollEvent returns a struct epoll_event, which is packed on x86-64.
func encodeEpollEvent(events uint32, data uint64) []byte {
	return binary.NativeEndian.AppendUint64(binary.NativeEndian.AppendUint32(nil, events), data)
}

// packWord returns the 64-bit word that consists of two consecutive 32-bit fields.
func packWord(first, second int32) uint64 { return uint64(uint32(first)) | uint64(second)<<32 }
