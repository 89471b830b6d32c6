// Performs the request in the file that is its standard input. It is linked statically, so it has no guest library.
#include "file_request.h"

int main(void) {
  struct request *request = mmap(NULL, sizeof *request, PROT_READ | PROT_WRITE, MAP_SHARED, 0, 0);
  request->mapping = NULL;
  request->result = perform_request(request);
  return 0;
}
