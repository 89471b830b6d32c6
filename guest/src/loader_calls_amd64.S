// dlopen and dlmopen. The loader takes RUNPATH, $ORIGIN and the namespace from the return address, so each ends with a jump.

.irp name, dlopen, dlmopen
        .text
        .globl  \name
        .type   \name, @function
\name:
        .cfi_startproc
.irp register, rdi, rsi, rdx
        push    %\register
        .cfi_adjust_cfa_offset 8
.endr
        call    prepare_\name
.irp register, rdx, rsi, rdi
        pop     %\register
        .cfi_adjust_cfa_offset -8
.endr
        jmp     *%rax
        .cfi_endproc
        .size   \name, . - \name
.endr

        .section .note.GNU-stack, "", @progbits
