// Shared by vfork.c and vfork_amd64.S.
#pragma once

// The size of a thread's vfork_area: the futex, and then a stack. A checkpoint may push a frame there too.
#define VFORK_AREA_BYTES 1024
