// A program may give a variable the name of a function of the C library that it does not use, such as access or socket.
// The loader then binds this library's calls of that function to the variable. They are bound to the function here.
#include <dlfcn.h>
#include <errno.h>
#include <gnu/lib-names.h>
#include <link.h>
#include <sys/mman.h>

#include "library.h"

enum { PAGE_BYTES = 4096 };

extern const char __ehdr_start[] __attribute__((visibility("hidden")));

// The loader has added the library's address to the entries that are pointers.
static uintptr_t get_dynamic_entry(Elf64_Sxword tag) {
  const Elf64_Dyn *entry = _DYNAMIC;
  while (entry->d_tag != tag) entry++;
  return entry->d_un.d_val;
}

static bool is_function(void *address) {
  Dl_info object;
  const Elf64_Sym *symbol = NULL;
  // The symbol that an indirect function has selected need not be exported.
  return dladdr1(address, &object, (void **)&symbol, RTLD_DL_SYMENT) && (!symbol || ELF64_ST_TYPE(symbol->st_info) == STT_FUNC);
}

void *bypass_variable(void *address, const char *name) {
  static struct link_map *_Atomic libc;  // glibc's handles are link maps.
  if (!libc && !(libc = dlopen(LIBC_SO, RTLD_LAZY | RTLD_NOLOAD))) return address;
  bool is_in_libc = (uintptr_t)address >= libc->l_addr && address < (void *)libc->l_ld;
  return is_in_libc || is_function(address) ? address : dlsym(libc, name) ?: address;
}

// It precedes the other constructors.
__attribute__((constructor(101))) static void rebind_imports(void) {
  int saved_errno = errno;
  const Elf64_Rela *relocations = (void *)get_dynamic_entry(DT_JMPREL);
  const Elf64_Sym *symbols = (void *)get_dynamic_entry(DT_SYMTAB);
  const char *names = (void *)get_dynamic_entry(DT_STRTAB);
  for (unsigned index = 0; index < get_dynamic_entry(DT_PLTRELSZ) / sizeof *relocations; index++) {
    void **slot = (void **)(__ehdr_start + relocations[index].r_offset), *page = (void *)((uintptr_t)slot & -(uintptr_t)PAGE_BYTES);
    void *function = bypass_variable(*slot, names + symbols[ELF64_R_SYM(relocations[index].r_info)].st_name);
    if (function == *slot || mprotect(page, PAGE_BYTES, PROT_READ | PROT_WRITE) != 0) continue;
    *slot = function;
    mprotect(page, PAGE_BYTES, PROT_READ);
  }
  errno = saved_errno;
}
