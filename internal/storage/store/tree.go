package store

import (
	"slices"
	"sync"
)

// nodeLoader returns the nodes that a batch of blocks point to. A nil node is skipped by walk.
type nodeLoader func(blocks []block) ([]*node, error)

// tree reads the nodes of one image.
type tree struct {
	root block
	load nodeLoader
}

// expand returns the children of parent, given the topmost block within parent.
func (t tree) expand(top block, parent span) (*node, error) {
	if top.level == parent.level {
		nodes, err := t.load([]block{top})
		if err != nil {
			return nil, err
		}
		return nodes[0], nil
	}
	children := new(node)
	children[parent.getSlot(top.firstPage)] = top
	return children, nil
}

// find returns the topmost block within target, or a hole. It descends from start.
func (t tree) find(start block, target span) (block, error) {
	for start.level > target.level && start.contains(target) {
		children, err := t.expand(start, start.span)
		if err != nil {
			return block{}, err
		}
		start = children[start.getSlot(target.firstPage)]
	}
	if !target.contains(start.span) {
		return block{}, nil
	}
	return start, nil
}

// narrow returns the smallest subtree that has all of the tree's pages within pages.
func (t tree) narrow(pages pageRange) (tree, error) {
	enclosing := span{firstPage: pages.first}
	for enclosing.getEndPage() < pages.end {
		enclosing = enclosing.getParent()
	}
	top, err := t.find(t.root, enclosing)
	return tree{top, t.load}, err
}

// findChildren returns the topmost block within parent, and the children of parent.
func (t tree) findChildren(parent span) (block, *node, error) {
	top, err := t.find(t.root, parent)
	if err != nil {
		return block{}, nil, err
	}
	children, err := t.expand(top, parent)
	return top, children, err
}

// findDataPage returns the image page of the data page with the given index in offset order, or
// the end of the image if there are too few.
func (t tree) findDataPage(index uint64) (uint64, error) {
	current := t.root
	if index >= current.dataPageCount {
		return imagePageCount, nil
	}
	for current.level > 0 {
		children, err := t.expand(current, current.span)
		if err != nil {
			return 0, err
		}
		for _, current = range children {
			if index < current.dataPageCount {
				break
			}
			index -= current.dataPageCount
		}
	}
	return current.firstPage, nil
}

// subtract removes from blocks, in place, those for which the tree has an equal block.
func (t tree) subtract(blocks []block, isEqual func(a, b block) bool) ([]block, error) {
	var parent span
	var siblings *node
	remaining := blocks[:0]
	for _, b := range blocks {
		if siblings == nil || b.getParent() != parent {
			var err error
			parent = b.getParent()
			if _, siblings, err = t.findChildren(parent); err != nil {
				return nil, err
			}
		}
		if !isEqual(b, siblings[parent.getSlot(b.firstPage)]) {
			remaining = append(remaining, b)
		}
	}
	return remaining, nil
}

func isSameBlock(a, b block) bool     { return a == b }
func hasSameContents(a, b block) bool { return a.span == b.span && a.hash == b.hash }

// blockFilter selects the blocks that a walk visits. It may modify its argument.
type blockFilter func(blocks []block) ([]block, error)

// walk calls visit for each page that filter selects along with all of its ancestors, in no
// particular order. It loads nodes in batches, so a remote tree costs few round trips, and its
// memory is bounded by the depth of the tree.
func (t tree) walk(filter blockFilter, visit func(page block) error) error {
	if t.root.isHole() {
		return nil
	}
	return t.walkBlocks([]block{t.root}, filter, visit)
}

func (t tree) walkBlocks(blocks []block, filter blockFilter, visit func(page block) error) error {
	blocks, err := filter(blocks)
	if err != nil {
		return err
	}
	parents := blocks[:0]
	for _, b := range blocks {
		if b.level > 0 {
			parents = append(parents, b)
		} else if err := visit(b); err != nil {
			return err
		}
	}
	for batch := range slices.Chunk(parents, batchPageCount/2) {
		nodes, err := t.load(batch)
		if err != nil {
			return err
		}
		if err := t.walkBlocks(listChildren(nodes), filter, visit); err != nil {
			return err
		}
	}
	return nil
}

func listChildren(nodes []*node) []block {
	blocks := make([]block, 0, len(nodes)*fanout)
	for _, children := range nodes {
		if children == nil {
			continue
		}
		for _, child := range children {
			if !child.isHole() {
				blocks = append(blocks, child)
			}
		}
	}
	return blocks
}

// selectRange returns a filter for the blocks that overlap pages.
func selectRange(pages pageRange) blockFilter {
	return func(blocks []block) ([]block, error) {
		return slices.DeleteFunc(blocks, func(b block) bool { return !b.overlaps(pages) }), nil
	}
}

// blockReader fills data with the verified contents of a batch of blocks.
type blockReader func(blocks []block, data []byte) error

// loadNodes is the nodeLoader that bypasses the cache.
func (read blockReader) loadNodes(blocks []block) ([]*node, error) {
	buffer := getBatchBuffer()
	defer batchBuffers.Put(buffer)
	if err := read(blocks, buffer[:len(blocks)*pageSize]); err != nil {
		return nil, err
	}
	nodes := make([]*node, len(blocks))
	for i, b := range blocks {
		var err error
		if nodes[i], err = decodeNode(b, getPage(buffer[:], i)); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}

// cacheGenerationSize bounds the node cache at two generations of 3.5 MiB.
const cacheGenerationSize = 1024

type cacheKey struct {
	lineage *lineage
	block   block
}

// nodeCache keeps recently used nodes. A cached node says nothing about the state of the disk.
type nodeCache struct {
	mu           sync.Mutex
	newer, older map[cacheKey]*node
}

func (c *nodeCache) get(key cacheKey) *node {
	c.mu.Lock()
	defer c.mu.Unlock()
	children := c.newer[key]
	if children == nil {
		if children = c.older[key]; children != nil {
			c.addLocked(key, children)
		}
	}
	return children
}

func (c *nodeCache) add(key cacheKey, children *node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.addLocked(key, children)
}

func (c *nodeCache) addLocked(key cacheKey, children *node) {
	if c.newer == nil || len(c.newer) == cacheGenerationSize {
		c.newer, c.older = map[cacheKey]*node{}, c.newer
	}
	c.newer[key] = children
}

// newLoader returns a loader that calls read for the nodes that are not cached.
func (c *nodeCache) newLoader(owner *lineage, read blockReader) nodeLoader {
	return func(blocks []block) ([]*node, error) {
		nodes := make([]*node, len(blocks))
		var uncached []block
		for i, b := range blocks {
			if nodes[i] = c.get(cacheKey{owner, b}); nodes[i] == nil {
				uncached = append(uncached, b)
			}
		}
		if len(uncached) == 0 {
			return nodes, nil
		}
		loaded, err := read.loadNodes(uncached)
		if err != nil {
			return nil, err
		}
		for i, b := range blocks {
			if nodes[i] == nil {
				nodes[i], loaded = loaded[0], loaded[1:]
				c.add(cacheKey{owner, b}, nodes[i])
			}
		}
		return nodes, nil
	}
}
