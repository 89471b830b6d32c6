// Package jobfs implements the job directory: one coherent POSIX directory that all ranks of a job
// share, and that is part of every checkpoint.
//
// One Server per job owns the tree, the locks and each file's extent map. Each host has one Client, with
// one FUSE Mount per VM, and one Volume. A range of a file is in an object of some host's volume, in a
// shared input, or else in the file's slot in the server's image. ImportInput creates the first image from
// the user's directory; MergeVolumes and ExportChanges bring the job's changes back. Package transfer is
// the user's end of both. This package has the server and the tree, package fsclient the Client and the Mount, package
// fsvolume the Volume, and package chains the input of a job that runs after others.
//
// The kernel caches no names, attributes or file contents, except the pages and size of a mapped file and the
// position of a directory, which the server keeps current.
// A Client caches them under leases, which the server recalls before it applies a
// conflicting operation.
//
// Invariants:
//   - While a client has an exclusive lease on an inode, no other client has a lease on it, and the
//     server neither reads nor changes it for another client.
//   - A client queues a one-way request under the same lock that it checks the lease with, and the
//     server applies one-way requests in order. So the acknowledgement of a recall follows every
//     request that relied on the lease.
//   - Leased ranges of different clients are disjoint. While a client has any, no other client has a
//     lease on the whole inode.
//   - A client writes to its volume only under an exclusive or a range lease. It reports all such writes
//     before any request that could reveal them, and before it applies any response.
//   - An object is deleted only after the server has reported it unused, and the server reports none
//     during its snapshot. So the volumes' snapshots of a cut have every object that the tree names.
//   - Leases do not expire. If a client is unreachable, conflicting operations wait until the job
//     restarts. Time only decides whether a new lease is granted.
//   - A guest sees only the errors that a local file system would return. After any other failure
//     its requests stay unanswered, and a callback reports the failure.
//   - Only lock waits are interruptible, because every other request may already have been applied.
//   - Inode numbers are never reused, and are the same on all mounts and after a restart.
//
// Server.mu is independent of a client's locks, and is held during no I/O.
package jobfs
