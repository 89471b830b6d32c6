package ptrace

import (
	"slices"
	"unsafe"
)

var syscallInstruction = []byte{0x0f, 0x05}

// batchCode runs the calls in the table [rbx, rbp) and then sends SIGSTOP to its own thread. It
// repeats that signal because a SIGCONT from another process can cancel it. It uses no stack.
var batchCode = []byte{
	// loop:
	0x48, 0x39, 0xeb, // cmp rbx, rbp
	0x73, 0x36, // jae stop
	0x48, 0x8b, 0x03, // mov rax, [rbx]
	0x48, 0x8b, 0x7b, 0x08, // mov rdi, [rbx+0x8]
	0x48, 0x8b, 0x73, 0x10, // mov rsi, [rbx+0x10]
	0x48, 0x8b, 0x53, 0x18, // mov rdx, [rbx+0x18]
	0x4c, 0x8b, 0x53, 0x20, // mov r10, [rbx+0x20]
	0x4c, 0x8b, 0x43, 0x28, // mov r8, [rbx+0x28]
	0x4c, 0x8b, 0x4b, 0x30, // mov r9, [rbx+0x30]
	0x0f, 0x05, // syscall
	0x48, 0x8b, 0x4b, 0x38, // mov rcx, [rbx+0x38]
	0x48, 0x89, 0x43, 0x38, // mov [rbx+0x38], rax
	0x48, 0x83, 0xc3, 0x40, // add rbx, 0x40
	0x48, 0x3d, 0x01, 0xf0, 0xff, 0xff, // cmp rax, 0xfffffffffffff001
	0x72, 0xca, // jb loop
	0x48, 0x85, 0xc9, // test rcx, rcx
	0x75, 0xc5, // jne loop
	// stop:
	0xb8, 0xba, 0x00, 0x00, 0x00, // mov eax, 0xba
	0x0f, 0x05, // syscall
	0x89, 0xc7, // mov edi, eax
	0xbe, 0x13, 0x00, 0x00, 0x00, // mov esi, 0x13
	0xb8, 0xc8, 0x00, 0x00, 0x00, // mov eax, 0xc8
	0x0f, 0x05, // syscall
	0xeb, 0xe9, // jmp stop
}

// tileCode uses an AMX register with the configuration at rbp, and continues with batchCode.
var tileCode = []byte{
	0xc4, 0xe2, 0x78, 0x49, 0x45, 0x00, // ldtilecfg [rbp]
	0xc4, 0xe2, 0x7b, 0x49, 0xc0, // tilezero tmm0
	0xb8, WorkAreaStart & 0xff, WorkAreaStart >> 8 & 0xff, WorkAreaStart >> 16 & 0xff, WorkAreaStart >> 24, // mov eax, WorkAreaStart
	0xff, 0xe0, // jmp rax
}

// batchEndAddress is where a thread stops after a batch: at the last instruction of batchCode.
var batchEndAddress = WorkAreaStart + uint64(len(batchCode)) - 2

var trampolineCode = slices.Concat(messageEntryCode, wideEntryCode, narrowEntryCode)

// trampolineEntry is the offset of a system call instruction in trampolineCode.
type trampolineEntry uint64

var messageEntry, wideEntry, narrowEntry = trampolineEntry(0), trampolineEntry(len(messageEntryCode)), trampolineEntry(len(messageEntryCode) + len(wideEntryCode))

// messageEntryCode is the entry for a recvmsg with a control buffer. It copies the results in its struct msghdr to r8.
var messageEntryCode = []byte{
	0x0f, 0x05, // syscall
	0x85, 0xc0, // test eax, eax
	0x7e, 0x0a, // jle done
	0x48, 0x83, 0xc6, controlLengthOffset, // add rsi, controlLengthOffset
	0x4c, 0x89, 0xc7, // mov rdi, r8
	0x48, 0xa5, // movsq
	0xa5, // movsd
	// done:
	0xeb, 0x02, // jmp over the system call of wideEntryCode
}

// wideEntryCode is the entry for a call whose fifth or sixth argument is modified.
var wideEntryCode = []byte{
	0x0f, 0x05, // syscall
	0x4c, 0x8b, 0x84, 0x24, byte(unsafe.Offsetof(trampolineFrame{}.R8)), 0, 0, 0, // mov r8, [rsp+R8]
	0x4c, 0x8b, 0x8c, 0x24, byte(unsafe.Offsetof(trampolineFrame{}.R9)), 0, 0, 0, // mov r9, [rsp+R9]
	0xeb, 0x02, // jmp over the system call of narrowEntryCode
}

// narrowEntryCode makes a system call with modified arguments, then pops a trampolineFrame and
// returns to the instruction after the original call. It changes rcx, as every system call does.
// encodeTrampolineRules depends on the offsets of its instructions.
var narrowEntryCode = []byte{
	0x0f, 0x05, // syscall
	0x48, 0x8b, 0x4c, 0x24, 0x20, // mov rcx, [rsp+0x20]
	0xe3, 0x0a, // jrcxz done
	0x48, 0x85, 0xc0, // test rax, rax
	0x79, 0x02, // jns add
	0x31, 0xc0, // xor eax, eax
	// add:
	0x48, 0x01, 0xc8, // add rax, rcx
	// done:
	0x5f,       // pop rdi
	0x5e,       // pop rsi
	0x5a,       // pop rdx
	0x41, 0x5a, // pop r10
	0x48, 0x8b, 0x4c, 0x24, 0x08, // mov rcx, [rsp+0x8]
	0x48, 0x8b, 0x64, 0x24, 0x10, // mov rsp, [rsp+0x10]
	0xff, 0xe1, // jmp rcx
}
