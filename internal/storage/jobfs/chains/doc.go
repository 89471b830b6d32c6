// Package chains builds the input of a job from its upload and the final directories of the jobs that it runs after.
package chains
