// The intercepted MPI functions. Each symbol loads its struct mpi_function and joins dispatch_call.
//
// The Fortran bindings are separate libraries that call MPI_ or PMPI_ symbols, depending on the
// implementation and the function. Both names are defined, so no Fortran symbol is needed.
#include "call_kinds.h"

        .text
// Calls intercept_call with the register arguments unchanged, then %r11, the stack arguments and the callee-saved registers.
dispatch_call:
        .cfi_startproc
        lea     8(%rsp), %rax
        sub     $72, %rsp
        .cfi_adjust_cfa_offset 72
        mov     %r11, (%rsp)
        mov     %rax, 8(%rsp)
        mov     %rbx, 16(%rsp)
        mov     %rbp, 24(%rsp)
        mov     %r12, 32(%rsp)
        mov     %r13, 40(%rsp)
        mov     %r14, 48(%rsp)
        mov     %r15, 56(%rsp)
        call    intercept_call
        add     $72, %rsp
        .cfi_adjust_cfa_offset -72
        ret
        .cfi_endproc

// Defines the symbol whose name is prefix, name and suffix joined.
.macro define_symbol kind, prefix, name, suffix
        .data
        .balign 8
1:      .quad   0, 0, \kind
        .asciz  "\prefix\name\suffix"
        .text
        .globl  \prefix\name\suffix
        .type   \prefix\name\suffix, @function
\prefix\name\suffix:
        lea     1b(%rip), %r11
        jmp     dispatch_call
        .size   \prefix\name\suffix, . - \prefix\name\suffix
.endm

.macro define_symbols kind, suffix, names:vararg
.irp function, \names
        define_symbol \kind, MPI_, \function, \suffix
        define_symbol \kind, PMPI_, \function, \suffix
.endr
.endm

.macro intercept kind, names:vararg
        define_symbols \kind, , \names
.endm

// Also defines the large-count variants of MPI 4.
.macro intercept_with_count kind, names:vararg
        define_symbols \kind, , \names
        define_symbols \kind, _c, \names
.endm

intercept CALL_INITIALIZE, Init, Init_thread
intercept CALL_SESSION, Session_init
intercept CALL_WAITING, Session_finalize
intercept CALL_FINALIZE, Finalize
intercept CALL_SPAWN, Comm_spawn, Comm_spawn_multiple

// Point-to-point communication.
intercept_with_count CALL_WAITING, Send, Bsend, Rsend, Ssend, Recv, Mrecv, Sendrecv, Sendrecv_replace
intercept CALL_WAITING, Probe, Mprobe, Wait, Waitall, Waitany, Waitsome, Buffer_detach
intercept_with_count CALL_STARTING, Isend, Ibsend, Irsend, Issend, Irecv, Imrecv
intercept CALL_STARTING, Start, Startall
intercept CALL_TESTING, Test, Testall, Testany, Testsome, Iprobe, Improbe, Request_get_status

// Collectives.
intercept CALL_WAITING, Barrier
intercept_with_count CALL_WAITING, Bcast, Gather, Gatherv, Scatter, Scatterv, Allgather, Allgatherv
intercept_with_count CALL_WAITING, Alltoall, Alltoallv, Alltoallw, Reduce, Allreduce, Scan, Exscan
intercept_with_count CALL_WAITING, Reduce_scatter, Reduce_scatter_block, Neighbor_allgather
intercept_with_count CALL_WAITING, Neighbor_allgatherv, Neighbor_alltoall, Neighbor_alltoallv
intercept_with_count CALL_WAITING, Neighbor_alltoallw
intercept CALL_STARTING, Ibarrier
intercept_with_count CALL_STARTING, Ibcast, Igather, Iscatter, Iallgather, Ialltoall, Ireduce, Iallreduce

// Communicators and topologies.
intercept CALL_WAITING, Comm_create, Comm_create_group, Comm_dup, Comm_dup_with_info, Comm_split
intercept CALL_WAITING, Comm_split_type, Comm_disconnect, Intercomm_create, Intercomm_merge
intercept CALL_WAITING, Cart_create, Cart_sub, Graph_create, Dist_graph_create, Dist_graph_create_adjacent

// One-sided synchronization.
intercept_with_count CALL_WAITING, Win_create, Win_allocate, Win_allocate_shared
intercept CALL_WAITING, Win_create_dynamic, Win_free, Win_fence, Win_start, Win_complete, Win_wait
intercept CALL_WAITING, Win_lock, Win_lock_all, Win_unlock, Win_unlock_all, Win_flush, Win_flush_all
intercept CALL_WAITING, Win_flush_local, Win_flush_local_all
intercept CALL_TESTING, Win_test

// MPI-IO.
intercept CALL_WAITING, File_open, File_close, File_sync, File_set_view, File_set_size, File_preallocate
intercept CALL_WAITING, File_set_info, File_set_atomicity, File_seek_shared
intercept_with_count CALL_WAITING, File_read, File_read_all, File_read_at, File_read_at_all
intercept_with_count CALL_WAITING, File_read_shared, File_read_ordered, File_read_ordered_begin
intercept_with_count CALL_WAITING, File_read_all_begin, File_read_at_all_begin
intercept CALL_WAITING, File_read_all_end, File_read_at_all_end, File_read_ordered_end
intercept_with_count CALL_WAITING, File_write, File_write_all, File_write_at, File_write_at_all
intercept_with_count CALL_WAITING, File_write_shared, File_write_ordered, File_write_ordered_begin
intercept_with_count CALL_WAITING, File_write_all_begin, File_write_at_all_begin
intercept CALL_WAITING, File_write_all_end, File_write_at_all_end, File_write_ordered_end

        .section .note.GNU-stack, "", @progbits
