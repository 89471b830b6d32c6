package store

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"
)

// treeBuilder applies a writer's changes to its base, and visits only the changed paths.
type treeBuilder struct {
	writer *Writer
	base   tree
	// cleared is sorted and merged.
	cleared []pageRange
}

// buildTree stores the remaining nodes and returns the root.
func (w *Writer) buildTree(ctx context.Context) (block, error) {
	if err := w.deferred.store(ctx, w.appender.appendPages); err != nil {
		return block{}, err
	}
	builder := treeBuilder{writer: w, base: w.base.getTree(ctx), cleared: mergeRanges(w.cleared)}
	leaves := slices.SortedFunc(maps.Values(w.leaves), func(a, b *leafChange) int { return cmp.Compare(a.firstPage, b.firstPage) })
	return builder.build(ctx, topSpan, builder.base.root, leaves)
}

// build returns the new topmost block within target, given the base's and the sorted changes there.
func (b *treeBuilder) build(ctx context.Context, target span, baseTop block, leaves []*leafChange) (block, error) {
	if len(leaves) == 0 {
		switch isAffected, isCovered := b.checkCleared(baseTop); {
		case !isAffected:
			return baseTop, nil
		case isCovered:
			return block{}, nil
		}
	} else if target.level == 1 && leaves[0].isSealed() {
		return leaves[0].top, nil
	}
	baseChildren, err := b.base.expand(baseTop, target)
	if err != nil {
		return block{}, err
	}
	children, remaining := new(node), leaves
	for slot := range children {
		child, count := target.getChild(slot), 0
		for count < len(remaining) && child.contains(remaining[count].span) {
			count++
		}
		if children[slot], err = b.build(ctx, child, baseChildren[slot], remaining[:count]); err != nil {
			return block{}, err
		}
		remaining = remaining[count:]
	}
	if target.level == 1 && len(leaves) > 0 {
		leaves[0].applyTo(children)
	}
	return b.writer.storeNode(ctx, target, children, baseTop, baseChildren)
}

// checkCleared tells whether a part of top's span is cleared, and whether all of it is.
func (b *treeBuilder) checkCleared(top block) (isAffected, isCovered bool) {
	index := sort.Search(len(b.cleared), func(i int) bool { return b.cleared[i].end > top.firstPage })
	if top.isHole() || index == len(b.cleared) || !top.overlaps(b.cleared[index]) {
		return false, false
	}
	return true, b.cleared[index].first <= top.firstPage && top.getEndPage() <= b.cleared[index].end
}

// storeNode returns the topmost block within target, and stores it if it is a new node.
func (w *Writer) storeNode(ctx context.Context, target span, children *node, baseTop block, baseChildren *node) (block, error) {
	var page [pageSize]byte
	top, isNew := encodeTop(page[:], target, children, baseTop, baseChildren)
	if !isNew {
		return top, nil
	}
	addresses, err := w.appender.appendPages(ctx, page[:], []int{0})
	if err != nil {
		return block{}, err
	}
	top.address = addresses[0]
	return top, nil
}

// encodeTop returns the topmost block within target. That is a new node only if there are several children and they
// differ from those of the base. page then holds the node, and top lacks its address.
func encodeTop(page []byte, target span, children *node, baseTop block, baseChildren *node) (top block, isNew bool) {
	if *children == *baseChildren {
		return baseTop, false
	}
	top, lastChild := block{span: target}, block{}
	for _, child := range children {
		if !child.isHole() {
			top.dataPageCount += child.dataPageCount
			lastChild = child
		}
	}
	if lastChild.dataPageCount == top.dataPageCount {
		return lastChild, false
	}
	children.encode(page)
	top.hash = hashNode(page)
	return top, true
}
