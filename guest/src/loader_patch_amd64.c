// Makes the loader repeat its calls of stat and mmap after EINTR, as notified_calls.c does for the program's.
// glibc loads modules (for iconv, NSS and unwinding) through no exported function, and the loader has no symbols for
// these calls. So each is found by its instructions: mov $NUMBER, %eax; syscall. See journal/shared-tracer.md.
#include <errno.h>
#include <link.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "library.h"

#define MAX_SITE_COUNT 8
#define STRINGIFY(text) #text
#define EXPAND(macro) STRINGIFY(macro)

enum { PAGE_BYTES = 4096, STUB_BYTES = 32, MOVE_BYTES = 5, SITE_BYTES = 7, MOVE_OPCODE = 0xb8, JUMP_OPCODE = 0xe9, MMAP_FUNCTION_BYTES = 64 };

bool is_loader_unrecognized;

__attribute__((used)) struct site {
  long number;
  unsigned char *return_address;
} patched_sites[MAX_SITE_COUNT];

// Stub N makes the call of patched_sites[N]. It changes only the registers that a system call does, and uses no stack.
extern const unsigned char site_stubs[] __attribute__((visibility("hidden")));
__asm__(".pushsection .text\n"
        ".balign 32\n"
        "site_stubs:\n"
        ".set site_offset, 0\n"
        ".rept " EXPAND(MAX_SITE_COUNT) "\n"
        "1: mov patched_sites + site_offset(%rip), %eax\n"
        "   syscall\n"
        "   lea " EXPAND(EINTR) "(%rax), %rcx\n"
        "   jrcxz 1b\n"
        "   jmp *patched_sites + site_offset + 8(%rip)\n"
        "   .balign 32\n"
        "   .set site_offset, site_offset + 16\n"
        ".endr\n"
        ".popsection");

static bool patch_site(unsigned char *code, long number) {
  static int site_count;
  intptr_t distance = site_stubs + site_count * STUB_BYTES - (code + MOVE_BYTES);
  unsigned char *page = (unsigned char *)((uintptr_t)code & -(uintptr_t)PAGE_BYTES);
  size_t length = code + sizeof(uint64_t) - page;
  if (site_count == MAX_SITE_COUNT || distance != (int32_t)distance || mprotect(page, length, PROT_READ | PROT_WRITE | PROT_EXEC) != 0) return false;
  patched_sites[site_count++] = (struct site){number, code + SITE_BYTES};
  // One store writes the jump, because an earlier constructor may have started threads.
  typedef volatile uint64_t unaligned_word __attribute__((aligned(1), may_alias));
  *(unaligned_word *)code = (*(unaligned_word *)code & -(1ul << 8 * MOVE_BYTES)) | (uint64_t)(uint32_t)distance << 8 | JUMP_OPCODE;
  mprotect(page, length, PROT_READ | PROT_EXEC);
  return true;
}

// Returns whether it has patched calls of both stat and mmap, and all that it has found.
static bool patch_calls(unsigned char *start, size_t length) {
  static const unsigned char ending[] = {0, 0, 0x0f, 0x05};  // The high half of the number, and syscall.
  bool has_stat = false, has_mmap = false, has_failed = false;
  for (unsigned char *next = start + SITE_BYTES - sizeof ending; (next = memmem(next, start + length - next, ending, sizeof ending)); next++) {
    unsigned char *code = next + sizeof ending - SITE_BYTES;
    long number = code[1] | code[2] << 8;
    bool is_stat = number == SYS_stat || number == SYS_fstat || number == SYS_lstat || number == SYS_newfstatat || number == SYS_statx;
    if (code[0] != MOVE_OPCODE || (!is_stat && number != SYS_mmap)) continue;
    has_stat |= is_stat, has_mmap |= !is_stat, has_failed |= !patch_site(code, number);
  }
  return has_stat && has_mmap && !has_failed;
}

void repeat_internal_calls(void *libc_mmap) {
  is_loader_unrecognized = true;
  unsigned char *base = (unsigned char *)getauxval(AT_BASE);  // 0 if the loader runs as a program.
  const Elf64_Ehdr *header = (const Elf64_Ehdr *)base;
  for (int index = 0; base && index < header->e_phnum; index++) {
    const Elf64_Phdr *segment = (const Elf64_Phdr *)(base + header->e_phoff) + index;
    if (segment->p_type == PT_LOAD && segment->p_flags == (PF_R | PF_X)) is_loader_unrecognized = !patch_calls(base + segment->p_vaddr, segment->p_filesz);
  }
  if (libc_mmap) patch_calls(libc_mmap, MMAP_FUNCTION_BYTES);  // glibc maps its caches and locales with it.
}
