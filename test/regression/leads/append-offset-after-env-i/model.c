#include "../static-append-offset-is-stale/model.c"
