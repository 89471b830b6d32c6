package rank

import "sync"

// freezeCounter keeps an endpoint freezing for as long as any freeze needs it. A hold may overlap
// the brief freeze of a pre-copy, and the end of one must not end the other.
type freezeCounter struct {
	mu    sync.Mutex
	count int
}

// freezable is the part of *vnet.Endpoint that a freezeCounter drives.
type freezable interface {
	BeginFreeze()
	EndFreeze()
}

func (c *freezeCounter) begin(endpoint freezable) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.count++
	endpoint.BeginFreeze()
}

// end also accepts the first resume of a restored rank, which no begin precedes.
func (c *freezeCounter) end(endpoint freezable) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.count = max(c.count-1, 0); c.count == 0 {
		endpoint.EndFreeze()
	}
}
