// Package store keeps images on the local disk and replicates them to other hosts.
//
// An image is a path-compressed radix tree of 4 KiB blocks: pages, and nodes of 64 pointers. A
// pointer holds its block's position in the image, its hash and its address. The address names a
// page of a segment, a sparse file that has the same name and layout on every host, so no host
// needs an index. An image and all images derived from it form a lineage. They share unchanged
// subtrees; lineages share nothing.
//
// The directory holds:
//
//	identity                      the store ID
//	jobs/JOB/pins                 the job's floor and pins
//	jobs/JOB/LINEAGE-SEGMENT.seg  blocks
//
// Invariants:
//   - An address is assigned once, by the process that chose the segment's random ID. Every host
//     has either that block at the address, or a hole or damage, which fails verification.
//   - Every block that is read, from disk or from a peer, is verified against its pointer.
//   - A root is complete only if this process wrote or verified all of its blocks after the
//     lineage's last damage. Completeness is never stored, so torn data cannot count as held.
//   - A pin is recorded only after all blocks of its complete root are synced.
//   - A sweep frees no block that is reachable from a pin, an open or provisional image, or a writer.
//
// Lock order: lineage.sweepMu, lineage.syncMu or lineage.directMu, then lineage.gate, lineage.writeMu, Store.mu, job.saveMu,
// job.createMu and job.mu. None is held during network I/O.
package store
