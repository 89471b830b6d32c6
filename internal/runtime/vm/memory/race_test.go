//go:build race

package memory

// The race detector makes each copy of the child's memory about ten times slower.
func init() { roundCount = 6 }
