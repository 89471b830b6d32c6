// With -DLIBRARY, a shared library whose variables have the names of functions that libgang.so exports or calls.
// Otherwise a program that has more of them, and prints what both contain.
int printf(const char *format, ...);

#ifdef LIBRARY
double times[3] = {1, 2, 3}, clock;
int kill, link, listen, poll, read, access;

double update_variables(void) { return ++times[2] + ++clock + ++kill + ++link + ++listen + ++poll + ++read + ++access; }
#else
extern double times[3];
double update_variables(void);
int open = 1, close = 2, socket = 3, basename = 4, syscall = 5;

int main(void) {
  double sum = update_variables();
  printf("%g %g %d\n", sum, times[1] + times[2], open + close + socket + basename + syscall);
}
#endif
