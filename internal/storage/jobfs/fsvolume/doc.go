// Package fsvolume holds what the ranks of one host have written to a job directory, and saves it as one image.
//
// Lock order: object.mu, Volume.mu.
package fsvolume
