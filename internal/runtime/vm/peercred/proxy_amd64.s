#include "textflag.h"

#define SYS_clone 56
#define SYS_exit 60
// CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_VFORK, without an exit signal.
#define PROXY_FLAGS 0x4700

// func callInChild(number, first, second, third uintptr, result *int64) int64
// The child only reads the stack, which it shares with the suspended parent.
TEXT ·callInChild(SB), NOSPLIT|NOFRAME, $0-48
	MOVQ $PROXY_FLAGS, DI
	XORL SI, SI
	XORL DX, DX
	XORL R10, R10
	XORL R8, R8
	MOVL $SYS_clone, AX
	SYSCALL
	TESTQ AX, AX
	JZ child
	MOVQ AX, ret+40(FP)
	RET

child:
	MOVQ number+0(FP), AX
	MOVQ first+8(FP), DI
	MOVQ second+16(FP), SI
	MOVQ third+24(FP), DX
	SYSCALL
	MOVQ result+32(FP), DI
	MOVQ AX, (DI)
	XORL DI, DI
	MOVL $SYS_exit, AX
	SYSCALL
	INT $3
