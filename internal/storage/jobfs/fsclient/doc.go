// Package fsclient is a host's end of the job directory: one Client, with one FUSE Mount for each VM. Package jobfs
// states the invariants that it shares with the server, and has the tests that need both.
//
// Lock order: Client.mu, the FUSE device's read lock, Mount.mu, localFile.writeMu, connection.mu, and then the volume's
// locks. connection.mu is not held during network I/O on a job-directory connection.
//
// The process that serves a mount must not access files in it: if it were killed during such an
// access, it could never exit. Only the isolated threads of package fusedev are exempt.
package fsclient
