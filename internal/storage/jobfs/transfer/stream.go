// Package transfer carries a job directory between the user's file system and the cluster. It
// defines the stream, packs an input directory into one, and applies a job's changes from one. Package
// jobfs is the cluster's end.
package transfer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// maxListingBytes bounds the paths and link targets of one stream.
const maxListingBytes = 1 << 30

// ErrInvalidStream reports an input or output stream that is malformed or truncated.
var ErrInvalidStream = errors.New("invalid job directory stream")

// isValidPath reports whether name is ".", or is relative and has only valid names as components.
func isValidPath(name []byte) bool {
	for component := range strings.SplitSeq(string(name), "/") {
		if !dirformat.IsValidName([]byte(component)) {
			return string(name) == "."
		}
	}
	return len(name) <= dirformat.MaxPathLength
}

// HasContents reports whether the stream carries data for entry after the listing.
func HasContents(entry *jobfspb.Entry) bool {
	return dirformat.IsRegular(entry.Mode) && len(entry.HardLinkTarget) == 0 && !entry.IsOmitted
}

// Listing is the part of a stream that precedes the file contents.
type Listing struct {
	// ChecksRelease makes the clients of the first three releases reject the stream.
	ChecksRelease bool
	InputID       string
	// Stdin describes the standard input that an input stream carries, or is nil.
	Stdin *jobfspb.Entry
	// A directory precedes its contents in Entries, and follows them in Removals.
	Entries  []*jobfspb.Entry
	Removals []*jobfspb.Entry
	// OutputRemovals has the entries of jobfspb.Record_OutputRemoval.
	OutputRemovals []*jobfspb.Entry
	Updates        []*jobfspb.Record_Update
	Warnings       []string
	// These are the fields of jobfspb.Record_Header.
	IsOrdered, DefersRemovals bool
	// Notes are warnings that leave the output complete.
	Notes []string
	// Superseded has the entries of jobfspb.Record_Superseded.
	Superseded []*jobfspb.Entry
	// DirectoryMoves is jobfspb.Tree.DirectoryMoves.
	DirectoryMoves []*jobfspb.DirectoryMove
}

// ListFiles returns the entries whose contents follow the listing, in order.
func (l *Listing) ListFiles() []*jobfspb.Entry {
	files := slices.DeleteFunc(slices.Clone(l.Entries), func(entry *jobfspb.Entry) bool { return !HasContents(entry) || entry.SharedInput != 0 })
	if l.Stdin != nil {
		files = append(files, l.Stdin)
	}
	return files
}

// DataHandler receives a part of a file. offset is page-aligned.
type DataHandler func(data []byte, offset uint64) error

// WriteStream writes contents, and calls readFile for each entry that has data. Before it passes on any
// data, readFile may change the entry's size and modification time.
func WriteStream(ctx context.Context, w io.Writer, contents *Listing, readFile func(*jobfspb.Entry, DataHandler) error) error {
	frames := wire.NewWriter(w)
	for _, record := range contents.encode() {
		if err := frames.WriteFrame(record, nil); err != nil {
			return err
		}
	}
	for _, entry := range contents.ListFiles() {
		sentSize, sentTime := entry.Size, entry.ModificationTime
		writeRecord := func(record *jobfspb.Record, data []byte) error {
			if entry.Size != sentSize || entry.ModificationTime != sentTime {
				sentSize, sentTime = entry.Size, entry.ModificationTime
				version := &jobfspb.Entry{Size: sentSize, ModificationTime: sentTime}
				if err := frames.WriteFrame(&jobfspb.Record{Kind: &jobfspb.Record_NewerVersion{NewerVersion: version}}, nil); err != nil {
					return err
				}
			}
			return frames.WriteFrame(record, data)
		}
		err := readFile(entry, func(data []byte, offset uint64) error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return writeRecord(&jobfspb.Record{Kind: &jobfspb.Record_DataOffset{DataOffset: offset}}, data)
		})
		if err != nil {
			return fmt.Errorf("send %q: %w", entry.Path, err)
		}
		if err := writeRecord(&jobfspb.Record{Kind: &jobfspb.Record_EndOfFile{EndOfFile: true}, ContentDigest: entry.ContentDigest}, nil); err != nil {
			return err
		}
	}
	if err := frames.WriteFrame(&jobfspb.Record{Kind: &jobfspb.Record_EndOfStream{EndOfStream: true}}, nil); err != nil {
		return err
	}
	return frames.Flush()
}

func (l *Listing) encode() []*jobfspb.Record {
	header := &jobfspb.Record_Header{FormatVersion: dirformat.Version, InputId: l.InputID, IsOrdered: l.IsOrdered, DefersRemovals: l.DefersRemovals}
	header.EntryCount = uint32(len(l.Entries))
	if l.Stdin != nil {
		header.StdinSize = &l.Stdin.Size
	}
	records := []*jobfspb.Record{{Kind: &jobfspb.Record_Header_{Header: header}}}
	if l.ChecksRelease {
		records = append(records, newReleaseCheck())
	}
	for _, entry := range l.Entries {
		records = append(records, &jobfspb.Record{Kind: &jobfspb.Record_Entry{Entry: entry}})
	}
	for _, entry := range l.Removals {
		records = append(records, &jobfspb.Record{Kind: &jobfspb.Record_Removal{Removal: entry}})
	}
	for _, entry := range l.OutputRemovals {
		records = append(records, &jobfspb.Record{Kind: &jobfspb.Record_OutputRemoval{OutputRemoval: entry}})
	}
	for _, update := range l.Updates {
		records = append(records, &jobfspb.Record{Kind: &jobfspb.Record_Update_{Update: update}})
	}
	for _, warning := range l.Warnings {
		records = append(records, &jobfspb.Record{Kind: &jobfspb.Record_Warning{Warning: warning}})
	}
	for _, entry := range l.Superseded {
		records = append(records, &jobfspb.Record{Kind: &jobfspb.Record_Superseded{Superseded: entry}})
	}
	for _, move := range l.DirectoryMoves {
		records = append(records, &jobfspb.Record{Kind: &jobfspb.Record_DirectoryMove{DirectoryMove: move}})
	}
	for _, note := range l.Notes {
		records = append(records, &jobfspb.Record{Kind: &jobfspb.Record_Note{Note: note}})
	}
	return append(records, &jobfspb.Record{Kind: &jobfspb.Record_EndOfListing{EndOfListing: true}})
}

// StreamReader parses what WriteStream wrote.
type StreamReader struct {
	ctx    context.Context
	frames *wire.Reader
	// payload belongs to the record that was read last.
	payload *wire.Buffer
}

// NewStreamReader returns a reader of the stream in r, which fails once ctx ends.
func NewStreamReader(ctx context.Context, r io.Reader) *StreamReader {
	return &StreamReader{ctx: ctx, frames: wire.NewReader(r)}
}

func (r *StreamReader) readRecord() (*jobfspb.Record, error) {
	if err := r.ctx.Err(); err != nil {
		return nil, err
	}
	r.payload.Release()
	record := &jobfspb.Record{}
	var err error
	r.payload, err = r.frames.ReadFrame(record)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, wire.ErrInvalidFrame) {
		err = fmt.Errorf("%w: %w", ErrInvalidStream, err)
	}
	return record, err
}

// PeekEntryCount returns the number of entries that the stream in r announces, and a reader of the whole stream.
// That reader repeats an error of r, and the count of an invalid stream is 0.
func PeekEntryCount(ctx context.Context, r io.Reader) (entryCount int, stream io.Reader) {
	var prefix bytes.Buffer
	record, _ := NewStreamReader(ctx, io.TeeReader(r, &prefix)).readRecord()
	return int(record.GetHeader().GetEntryCount()), io.MultiReader(&prefix, r)
}

// ReadListing reads at most maxRecordCount records. Every path in the result is valid, and every
// entry except the root follows the entry of its directory.
func (r *StreamReader) ReadListing(maxRecordCount int) (*Listing, error) {
	record, err := r.readRecord()
	if err != nil {
		return nil, err
	}
	if version := record.GetHeader().GetFormatVersion(); version != dirformat.Version {
		return nil, fmt.Errorf("%w: format version %d, expected %d", ErrInvalidStream, version, dirformat.Version)
	}
	result := &Listing{InputID: record.GetHeader().InputId, IsOrdered: record.GetHeader().IsOrdered, DefersRemovals: record.GetHeader().DefersRemovals}
	if size := record.GetHeader().StdinSize; size != nil {
		if result.Stdin, err = newStdinEntry(*size); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidStream, err)
		}
	}
	sizeBytes := 0
	for recordCount := 0; recordCount <= maxRecordCount && sizeBytes <= maxListingBytes; recordCount++ {
		if record, err = r.readRecord(); err != nil {
			return nil, err
		}
		if record.GetEndOfListing() {
			return result, checkEntries(result.Entries)
		}
		if err := result.addRecord(record); err != nil {
			return nil, err
		}
		sizeBytes += r.frames.GetLastMessageSize()
	}
	return nil, fmt.Errorf("%w: the listing exceeds %d records or %d bytes", ErrInvalidStream, maxRecordCount, maxListingBytes)
}

func (l *Listing) addRecord(record *jobfspb.Record) error {
	var entry *jobfspb.Entry
	switch kind := record.Kind.(type) {
	case *jobfspb.Record_Warning:
		l.Warnings = append(l.Warnings, kind.Warning)
		return nil
	case *jobfspb.Record_Superseded:
		if len(kind.Superseded.GetPath()) > 0 { // Otherwise it is the result of newReleaseCheck.
			l.Superseded = append(l.Superseded, kind.Superseded)
		}
		return nil
	case *jobfspb.Record_DirectoryMove:
		move := kind.DirectoryMove
		if !isValidPath(move.GetOldPath()) || !isValidPath(move.GetNewPath()) {
			return fmt.Errorf("%w: unexpected move of %.100q to %.100q in the listing", ErrInvalidStream, move.GetOldPath(), move.GetNewPath())
		}
		l.DirectoryMoves = append(l.DirectoryMoves, move)
		return nil
	case *jobfspb.Record_Note:
		l.Notes = append(l.Notes, kind.Note)
		return nil
	case *jobfspb.Record_Entry:
		entry, l.Entries = kind.Entry, append(l.Entries, kind.Entry)
	case *jobfspb.Record_Removal:
		entry, l.Removals = kind.Removal, append(l.Removals, kind.Removal)
	case *jobfspb.Record_OutputRemoval:
		entry, l.OutputRemovals = kind.OutputRemoval, append(l.OutputRemovals, kind.OutputRemoval)
	case *jobfspb.Record_Update_:
		entry, l.Updates = kind.Update.GetInput(), append(l.Updates, kind.Update)
	}
	if !isValidPath(entry.GetPath()) || entry.Size > dirformat.MaxFileSize || max(len(entry.SymlinkTarget), len(entry.SourceSymlinkTarget)) > dirformat.MaxPathLength {
		return fmt.Errorf("%w: unexpected record with path %.100q and size %d in the listing", ErrInvalidStream, entry.GetPath(), entry.GetSize())
	}
	return nil
}

func checkEntries(entries []*jobfspb.Entry) error {
	if len(entries) == 0 || string(entries[0].Path) != "." || !dirformat.IsDirectory(entries[0].Mode) {
		return fmt.Errorf("%w: the listing does not begin with the root directory", ErrInvalidStream)
	}
	modes := map[string]uint32{".": entries[0].Mode}
	for _, entry := range entries[1:] {
		name := string(entry.Path)
		isKnownType := dirformat.IsRegular(entry.Mode) || dirformat.IsPipe(entry.Mode) || dirformat.IsDirectory(entry.Mode) || dirformat.IsSymlink(entry.Mode) && len(entry.SymlinkTarget) > 0
		isValidLink := len(entry.HardLinkTarget) == 0 || dirformat.IsRegular(entry.Mode) && dirformat.IsRegular(modes[string(entry.HardLinkTarget)])
		if modes[name] != 0 || !dirformat.IsDirectory(modes[path.Dir(name)]) || !isKnownType || !isValidLink {
			return fmt.Errorf("%w: entry %q with mode %#o is duplicated, out of order or of an unknown type", ErrInvalidStream, name, entry.Mode)
		}
		modes[name] = entry.Mode
	}
	return nil
}

// ReadContents passes the data of the next file to handler, in increasing order of offset, and sets
// entry.ContentDigest. It updates the size and modification time of a file that changed after the listing.
func (r *StreamReader) ReadContents(entry *jobfspb.Entry, handler DataHandler) error {
	for previousEnd := uint64(0); ; {
		record, err := r.readRecord()
		if err != nil {
			return err
		}
		if record.GetEndOfFile() && len(record.ContentDigest) <= sha256.Size {
			entry.ContentDigest = record.ContentDigest
			return nil
		}
		if version := record.GetNewerVersion(); version != nil && previousEnd == 0 && version.Size <= dirformat.MaxInputBytes {
			entry.Size, entry.ModificationTime = version.Size, version.ModificationTime
			continue
		}
		offset, length := record.GetDataOffset(), uint64(len(r.payload.Bytes()))
		if length == 0 || offset%sparse.PageSize != 0 || offset < previousEnd || offset > entry.Size || length > entry.Size-offset {
			return fmt.Errorf("%w: %d bytes at offset %d do not fit a file of %d bytes", ErrInvalidStream, length, offset, entry.Size)
		}
		if err := handler(r.payload.Bytes(), offset); err != nil {
			return err
		}
		previousEnd = offset + length
	}
}

// ReadEnd verifies that the stream ends after the last file.
func (r *StreamReader) ReadEnd() error {
	record, err := r.readRecord()
	if err == nil && !record.GetEndOfStream() {
		return fmt.Errorf("%w: unexpected record after the last file", ErrInvalidStream)
	}
	return err
}
