package store

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

const (
	pageSize   = sparse.PageSize
	fanoutBits = 6
	fanout     = 1 << fanoutBits
	topLevel   = 9

	imagePageCount = sparse.RegionSize / pageSize * sparse.RegionCount
	// maxSegmentPageCount keeps a segment below ext4's file size limit of 16 TiB.
	maxSegmentPageCount = 1<<32 - 1

	pointerSize = 48
	levelShift  = 56
	// The last byte of each magic number is the format version.
	nodeMagic      = "GANGnod\x01"
	referenceMagic = "GR\x01"
	referenceSize  = len(referenceMagic) + 8 + pointerSize + 8
)

// span is the aligned range of 64^level image pages that starts at firstPage.
type span struct {
	firstPage uint64
	level     uint64
}

var topSpan = span{level: topLevel}

func (s span) getPageCount() uint64 { return 1 << (fanoutBits * s.level) }
func (s span) getEndPage() uint64   { return s.firstPage + s.getPageCount() }

func (s span) contains(other span) bool {
	return other.level <= s.level && other.firstPage-s.firstPage < s.getPageCount()
}

func (s span) overlaps(pages pageRange) bool {
	return s.firstPage < pages.end && pages.first < s.getEndPage()
}

// getSlot returns the index of the child of s that covers page.
func (s span) getSlot(page uint64) int { return int(page >> (fanoutBits * (s.level - 1)) % fanout) }

func (s span) getChild(slot int) span {
	return span{s.firstPage + uint64(slot)<<(fanoutBits*(s.level-1)), s.level - 1}
}

// getParent returns the span one level above s that contains it.
func (s span) getParent() span {
	parent := span{level: s.level + 1}
	parent.firstPage = s.firstPage &^ (parent.getPageCount() - 1)
	return parent
}

// address locates a block within its lineage, on every host.
type address struct {
	segmentID uint64
	page      uint64
}

// block points to a page (level 0) or to a node. The zero value is a hole.
type block struct {
	span
	address address
	hash    blockHash
	// dataPageCount is the number of image pages that hold data in span.
	dataPageCount uint64
}

func (b block) isHole() bool { return b.dataPageCount == 0 }

func (b block) String() string {
	return fmt.Sprintf("level %d block for offset %#x (segment %016x, page %d)",
		b.level, b.firstPage*pageSize, b.address.segmentID, b.address.page)
}

func appendPointer(data []byte, b block) []byte {
	for _, field := range [...]uint64{b.level<<levelShift | b.firstPage, b.address.segmentID, b.address.page, b.hash.high, b.hash.low, b.dataPageCount} {
		data = binary.LittleEndian.AppendUint64(data, field)
	}
	return data
}

// decodePointer decodes the first pointerSize bytes of data.
func decodePointer(data []byte) (block, error) {
	getField := func(index int) uint64 { return binary.LittleEndian.Uint64(data[8*index:]) }
	b := block{
		span:          span{firstPage: getField(0) % (1 << levelShift), level: getField(0) >> levelShift},
		address:       address{segmentID: getField(1), page: getField(2)},
		hash:          blockHash{high: getField(3), low: getField(4)},
		dataPageCount: getField(5),
	}
	isValid := b.level <= topLevel && b.firstPage < imagePageCount && b.firstPage&(b.getPageCount()-1) == 0 &&
		b.address.page < maxSegmentPageCount && b.dataPageCount <= min(b.getPageCount(), imagePageCount) &&
		b.isHole() == (b == block{})
	if !isValid {
		return block{}, fmt.Errorf("decode pointer %x: %w", data[:pointerSize], ErrInvalid)
	}
	return b, nil
}

func encodeBlocks(blocks []block) []byte {
	data := make([]byte, 0, len(blocks)*pointerSize)
	for _, b := range blocks {
		data = appendPointer(data, b)
	}
	return data
}

// decodeBlocks decodes a batch of pointers, none of which is a hole.
func decodeBlocks(data []byte) ([]block, error) {
	if len(data)%pointerSize != 0 || len(data) > batchPageCount*pointerSize {
		return nil, fmt.Errorf("decode %d bytes, expected up to %d pointers of %d bytes: %w", len(data), batchPageCount, pointerSize, ErrInvalid)
	}
	blocks := make([]block, len(data)/pointerSize)
	for i := range blocks {
		var err error
		if blocks[i], err = decodePointer(data[i*pointerSize:]); err != nil {
			return nil, err
		}
		if blocks[i].isHole() {
			return nil, fmt.Errorf("decode pointer %d: unexpected hole: %w", i, ErrInvalid)
		}
	}
	return blocks, nil
}

// node holds the topmost block within each child of a span. A stored node has two or more.
type node [fanout]block

// encode fills page with the node.
func (n *node) encode(page []byte) {
	data := append(page[:0], nodeMagic...)
	for _, child := range n {
		data = appendPointer(data, child)
	}
	clear(page[len(data):])
}

// decodeNode decodes the page that parent points to.
func decodeNode(parent block, page []byte) (*node, error) {
	data, hasMagic := bytes.CutPrefix(page, []byte(nodeMagic))
	if !hasMagic {
		return nil, fmt.Errorf("decode %v: magic number and version %q, expected %q: %w", parent, page[:len(nodeMagic)], nodeMagic, ErrInvalid)
	}
	children, dataPageCount := new(node), uint64(0)
	for slot := range children {
		child, err := decodePointer(data[slot*pointerSize:])
		if err != nil {
			return nil, fmt.Errorf("decode %v: %w", parent, err)
		}
		if !child.isHole() && !parent.getChild(slot).contains(child.span) {
			return nil, fmt.Errorf("decode %v: %v is outside slot %d: %w", parent, child, slot, ErrInvalid)
		}
		children[slot] = child
		dataPageCount += child.dataPageCount
	}
	if dataPageCount != parent.dataPageCount {
		return nil, fmt.Errorf("decode %v: %d data pages, expected %d: %w", parent, dataPageCount, parent.dataPageCount, ErrInvalid)
	}
	return children, nil
}

// Reference names an image within its job. It is opaque, and it carries the hash of the image's root.
type Reference []byte

func encodeReference(lineageID uint64, root block) Reference {
	data := binary.LittleEndian.AppendUint64([]byte(referenceMagic), lineageID)
	return appendChecksum(appendPointer(data, root))
}

func decodeReference(reference Reference) (lineageID uint64, root block, err error) {
	data, isIntact := cutChecksum(reference)
	data, hasMagic := bytes.CutPrefix(data, []byte(referenceMagic))
	if len(reference) != referenceSize || !isIntact || !hasMagic {
		return 0, block{}, fmt.Errorf("decode reference %.80x: unexpected length, checksum or version: %w", []byte(reference), ErrInvalid)
	}
	root, err = decodePointer(data[8:])
	return binary.LittleEndian.Uint64(data), root, err
}

func appendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint64(data, xxh3.Hash(data))
}

// cutChecksum reverses appendChecksum.
func cutChecksum(data []byte) (contents []byte, isIntact bool) {
	length := len(data) - 8
	if length < 0 {
		return nil, false
	}
	return data[:length], binary.LittleEndian.Uint64(data[length:]) == xxh3.Hash(data[:length])
}
