// The parts of vfork.c that change the stack.
#include <sys/syscall.h>

#include "vfork.h"

#define SIG_SETMASK 2
#define CHILD_FLAGS (0x100 | 0x200000 | 17)  // CLONE_VM | CLONE_CHILD_CLEARTID | SIGCHLD

	.text
	.globl start_child
	.hidden start_child
	.type start_child, @function
start_child:
	.cfi_startproc
	and $-16, %rsi
	sub $16, %rsi
	mov %rdi, (%rsi)   // function
	mov %rcx, 8(%rsi)  // argument
	mov %rdx, %rdi     // flags
	mov %r8, %rdx      // parent_tid
	mov 8(%rsp), %r10  // child_tid
	mov %r9, %r8       // tls
	mov $SYS_clone, %eax
	.cfi_endproc  // The next instructions run on two stacks.
	syscall
	test %rax, %rax
	jz 1f
	ret
1:
	.cfi_startproc
	.cfi_undefined %rip
	xor %ebp, %ebp
	pop %rax
	pop %rdi
	call *%rax
	mov %eax, %edi
	mov $SYS_exit, %eax
	syscall
	.cfi_endproc
	.size start_child, . - start_child

// The child returns first and overwrites the stack, so the parent waits on the stack in its vfork_area.
	.globl vfork
	.type vfork, @function
vfork:
	.cfi_startproc
	push %rax  // aligns the stack
	.cfi_adjust_cfa_offset 8
	call needs_kernel_vfork
	pop %rcx
	.cfi_adjust_cfa_offset -8
	movzbl %al, %r8d
	movq $-1, -8(%rsp)
	mov $SIG_SETMASK, %edi
	lea -8(%rsp), %rsi
	lea -16(%rsp), %rdx
	mov $8, %r10d
	mov $SYS_rt_sigprocmask, %eax
	syscall
	mov -16(%rsp), %r9  // the previous signal mask
	mov vfork_area@gottpoff(%rip), %r10
	add %fs:0, %r10
	pop %rdx  // the return address
	.cfi_adjust_cfa_offset -8
	.cfi_register %rip, %rdx
	or (%r10), %r8d  // The area is in use if the caller is itself a child of vfork.
	jnz .Lkernel_vfork
	movl $1, (%r10)
	mov $CHILD_FLAGS, %edi
	xor %esi, %esi
	mov $SYS_clone, %eax
	syscall
	test %rax, %rax
	jz .Lfinish
	js .Lfailed
	mov %rsp, %rsi
	lea VFORK_AREA_BYTES(%r10), %rsp
	.cfi_remember_state
	.cfi_undefined %rip
	push %rsi
	push %rdx
	push %r9
	push %rax
	mov %r10, %rdi
	mov %r9, %rsi
	call wait_for_release
	pop %rax
	pop %r9
	pop %rdx
	pop %rsp
	.cfi_restore_state
	jmp .Lfinish
.Lkernel_vfork:
	mov $SYS_vfork, %eax
	syscall
	jmp .Lfinish
.Lfailed:
	movl $0, (%r10)
.Lfinish:
	push %rdx
	.cfi_adjust_cfa_offset 8
	.cfi_offset %rip, -8
	mov %rax, %rdi
	mov %r9, %rsi
	jmp finish_vfork
	.cfi_endproc
	.size vfork, . - vfork

	.section .note.GNU-stack, "", @progbits
