package transfer

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// The clients of the first three releases know neither roots nor appends, and ignore the fields that describe them. Their requests
// equal those of the fourth release, so the stream itself must stop them.

// RequireCapableClient sets ChecksRelease if such a client would misapply the listing of an output.
func (l *Listing) RequireCapableClient() {
	isUnknown := func(entry *jobfspb.Entry) bool {
		return dirformat.IsOutside(string(entry.Path)) || entry.AppendOffset != nil
	}
	l.ChecksRelease = slices.ContainsFunc(l.Entries, isUnknown) || slices.ContainsFunc(l.Removals, isUnknown) ||
		slices.ContainsFunc(l.Updates, func(update *jobfspb.Record_Update) bool { return isUnknown(update.Input) })
}

// newReleaseCheck returns a record with two kinds, of which a decoder keeps the last that it knows. Those clients find an entry, and print
// its invalid path. Later ones find a superseded version without a path.
func newReleaseCheck() *jobfspb.Record {
	record := &jobfspb.Record{Kind: &jobfspb.Record_Entry{Entry: &jobfspb.Entry{Path: []byte("/this gang is too old to write the job's output; use the cluster's release")}}}
	message := record.ProtoReflect()
	tag := protowire.AppendTag(nil, message.Descriptor().Fields().ByName("superseded").Number(), protowire.BytesType)
	message.SetUnknown(protowire.AppendBytes(tag, nil))
	return record
}
