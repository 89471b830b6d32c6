package transfer

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

const (
	// A record is an extended attribute of the output directory or, if it cannot be that or other users could set it, a file in it.
	recordAttributePrefix = "user.gang.displaced."
	recordFilePrefix      = dirformat.RecordPrefix
	// recordHeader precedes a jobfspb.OutputRecord. Earlier releases stored only paths, each followed by a NUL.
	recordHeader = "\x00\x01"
	// maxAttributeBytes is Linux's limit for an extended attribute. Most file systems have a lower one.
	maxAttributeBytes = 64 << 10
)

// outputRecord is a jobfspb.OutputRecord, indexed by path.
type outputRecord struct {
	displacedInputs   map[string]*jobfspb.Entry
	marks             map[string][]*jobfspb.OutputRecord_Mark
	updates           map[string][]*jobfspb.Record_Update
	followedLinks     map[string]*jobfspb.Entry
	writtenRoots      map[string]bool
	originals         map[string]bool
	appliedChanges    map[uint64]bool
	appends           map[string]*jobfspb.OutputRecord_Mark
	tails             map[string]*jobfspb.OutputRecord_Tail
	publishedLogs     map[string]*jobfspb.Entry
	backups           map[string]string
	followedMoveCount int
	conflicts         []*jobfspb.OutputRecord_Conflict
	// untrustedChanges has the keys for appliedChanges from an attribute that other users can set. It is not saved.
	untrustedChanges map[uint64]bool
	// fileNames are the files that the record was read from or saved to.
	fileNames []string
	// saved is the encoding of what the directory has.
	saved []byte
}

// ListDisplacedInputs returns the inputs that earlier transfers of the job may have overwritten or removed.
// The job may undo those changes, as a resume does, so they are the restoredInputs of jobfs.ExportChanges.
func (l *Lease) ListDisplacedInputs() (paths [][]byte, err error) {
	record, err := l.loadRecord()
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(record.displacedInputs)) {
		paths = append(paths, []byte(getJobPath(name)))
	}
	return paths, nil
}

func (l *Lease) loadRecord() (*outputRecord, error) {
	r := &outputRecord{
		displacedInputs: map[string]*jobfspb.Entry{}, followedLinks: map[string]*jobfspb.Entry{}, writtenRoots: map[string]bool{}, originals: map[string]bool{},
		marks: map[string][]*jobfspb.OutputRecord_Mark{}, updates: map[string][]*jobfspb.Record_Update{}, appliedChanges: map[uint64]bool{},
		appends: map[string]*jobfspb.OutputRecord_Mark{}, publishedLogs: map[string]*jobfspb.Entry{}, tails: map[string]*jobfspb.OutputRecord_Tail{}, backups: map[string]string{},
	}
	fileName := recordFilePrefix + l.jobKey
	names := slices.DeleteFunc(l.root.listNames("."), func(name string) bool { return !strings.HasPrefix(name, fileName+"-") })
	for _, name := range append(names, fileName) {
		contents, err := l.readOwnFile(name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		saved, decodingErr := decodeRecord(contents)
		if err := errors.Join(err, decodingErr); err != nil {
			return nil, fmt.Errorf("read %s, the record of the job's earlier output: %w", name, err)
		}
		// Another user may have given this name to the record of another job.
		if saved.JobKey == "" || saved.JobKey == l.jobKey {
			r.mergeSaved(saved)
			r.fileNames = append(r.fileNames, name)
		}
	}
	attribute, _ := l.root.getAttribute(".", recordAttributePrefix+l.jobKey, maxAttributeBytes)
	saved, err := decodeRecord(attribute)
	if !l.hasPrivateAttributes() {
		r.untrustedChanges = map[uint64]bool{}
		for _, key := range saved.AppliedRemovals {
			r.untrustedChanges[key] = true
		}
		l.restrictSharedRecord(saved)
	} else if err != nil {
		return nil, fmt.Errorf("read the attribute %s, the record of the job's earlier output: %w", recordAttributePrefix+l.jobKey, err)
	}
	r.mergeSaved(saved)
	r.saved, err = r.encode()
	return r, err
}

// decodeRecord returns an empty record with an error.
func decodeRecord(encoded []byte) (*jobfspb.OutputRecord, error) {
	saved := &jobfspb.OutputRecord{}
	if message, hasHeader := bytes.CutPrefix(encoded, []byte(recordHeader)); !hasHeader {
		for name := range bytes.FieldsFuncSeq(encoded, func(character rune) bool { return character == 0 }) {
			saved.DisplacedInputs = append(saved.DisplacedInputs, &jobfspb.Entry{Path: name})
		}
	} else if err := proto.Unmarshal(message, saved); err != nil {
		return &jobfspb.OutputRecord{}, err
	}
	return saved, nil
}

func (r *outputRecord) mergeSaved(saved *jobfspb.OutputRecord) {
	r.followedMoveCount = max(r.followedMoveCount, int(saved.FollowedMoveCount))
	for _, input := range saved.DisplacedInputs {
		r.addDisplacedInput(input)
	}
	for _, link := range saved.FollowedLinks {
		r.followedLinks[string(link.Path)] = link
	}
	for _, log := range saved.PublishedLogs {
		if isValidLocalPath(log.GetPath()) {
			r.publishedLogs[string(log.Path)] = log
		}
	}
	for _, name := range saved.WrittenRoots {
		r.writtenRoots[string(name)] = true
	}
	for _, name := range saved.Originals {
		r.originals[string(name)] = true
	}
	for _, key := range saved.AppliedRemovals {
		r.appliedChanges[key] = true
	}
	for _, mark := range saved.Marks {
		name := string(mark.GetVersion().GetPath())
		r.marks[name] = append(r.marks[name], mark)
	}
	for _, mark := range saved.Appends {
		if name := mark.GetVersion().GetPath(); isValidLocalPath(name) {
			r.appends[string(name)] = mark
		}
	}
	r.conflicts = append(r.conflicts, saved.Conflicts...)
	for _, backup := range saved.Backups {
		r.backups[string(backup.LocalPath)] = string(backup.BackupPath)
	}
	for _, tail := range saved.Tails {
		r.tails[string(tail.LocalPath)] = tail
	}
	for _, update := range saved.Updates {
		if isValidLocalPath(update.GetInput().GetPath()) {
			r.addUpdate(update)
		}
	}
}

func (r *outputRecord) addDisplacedInput(input *jobfspb.Entry) {
	r.displacedInputs[string(input.Path)] = &jobfspb.Entry{Path: input.Path, SourceSymlinkTarget: input.SourceSymlinkTarget, ModificationTime: input.ModificationTime}
}

func (r *outputRecord) addUpdate(update *jobfspb.Record_Update) {
	name := string(update.Input.Path)
	if !slices.ContainsFunc(r.updates[name], func(other *jobfspb.Record_Update) bool { return proto.Equal(other, update) }) {
		r.updates[name] = append(r.updates[name], update)
	}
}

func (r *outputRecord) encode() ([]byte, error) {
	saved := &jobfspb.OutputRecord{AppliedRemovals: slices.Sorted(maps.Keys(r.appliedChanges)), FollowedMoveCount: uint32(r.followedMoveCount)}
	for _, name := range slices.Sorted(maps.Keys(r.displacedInputs)) {
		saved.DisplacedInputs = append(saved.DisplacedInputs, r.displacedInputs[name])
	}
	for _, name := range slices.Sorted(maps.Keys(r.marks)) {
		saved.Marks = append(saved.Marks, r.marks[name]...)
	}
	for _, name := range slices.Sorted(maps.Keys(r.appends)) {
		saved.Appends = append(saved.Appends, r.appends[name])
	}
	saved.Conflicts = r.conflicts
	for _, name := range slices.Sorted(maps.Keys(r.backups)) {
		saved.Backups = append(saved.Backups, &jobfspb.OutputRecord_Backup{LocalPath: []byte(name), BackupPath: []byte(r.backups[name])})
	}
	for _, name := range slices.Sorted(maps.Keys(r.tails)) {
		saved.Tails = append(saved.Tails, r.tails[name])
	}
	for _, name := range slices.Sorted(maps.Keys(r.updates)) {
		saved.Updates = append(saved.Updates, r.updates[name]...)
	}
	for _, name := range slices.Sorted(maps.Keys(r.followedLinks)) {
		saved.FollowedLinks = append(saved.FollowedLinks, r.followedLinks[name])
	}
	for _, name := range slices.Sorted(maps.Keys(r.publishedLogs)) {
		saved.PublishedLogs = append(saved.PublishedLogs, r.publishedLogs[name])
	}
	for _, name := range slices.Sorted(maps.Keys(r.writtenRoots)) {
		saved.WrittenRoots = append(saved.WrittenRoots, []byte(name))
	}
	for _, name := range slices.Sorted(maps.Keys(r.originals)) {
		saved.Originals = append(saved.Originals, []byte(name))
	}
	return proto.MarshalOptions{}.MarshalAppend([]byte(recordHeader), saved)
}

// saveRecord makes record durable, if it has changed.
func (l *Lease) saveRecord(record *outputRecord) error {
	encoded, err := record.encode()
	if err != nil || bytes.Equal(encoded, record.saved) {
		return err
	}
	if err := l.checkValidity(); err != nil {
		return err
	}
	// A copy that cannot be removed is merged into the next record, which only enlarges a transfer.
	attributeName, fileName := recordAttributePrefix+l.jobKey, ""
	switch {
	case len(encoded) == len(recordHeader):
		_ = l.root.removeAttribute(".", attributeName)
	case l.hasPrivateAttributes() && l.root.setAttribute(".", attributeName, encoded) == nil:
	default:
		if fileName, err = l.saveRecordFile(record, encoded); err != nil {
			return err
		}
		_ = l.root.removeAttribute(".", attributeName)
	}
	record.fileNames = slices.DeleteFunc(record.fileNames, func(name string) bool { return name != fileName && l.root.Remove(name) == nil })
	record.saved = encoded
	return l.runLongCall(func() error { return l.root.syncDirectory(".") })
}

func (l *Lease) deleteRecord(record *outputRecord) error {
	return l.saveRecord(&outputRecord{fileNames: record.fileNames, saved: record.saved})
}

// saveRecordFile uses a random name if another user has taken the usual one.
func (l *Lease) saveRecordFile(record *outputRecord, encoded []byte) (name string, err error) {
	if name = recordFilePrefix + l.jobKey; len(record.fileNames) > 0 {
		name = record.fileNames[0]
	}
	if l.isForeignFile(name) {
		name = recordFilePrefix + l.jobKey + "-" + rand.Text()
	}
	// Concatenated messages are merged when they are read.
	if encoded, err = (proto.MarshalOptions{}).MarshalAppend(slices.Clip(encoded), &jobfspb.OutputRecord{JobKey: l.jobKey}); err == nil {
		err = l.replaceFile(name, encoded)
	}
	if err == nil && !slices.Contains(record.fileNames, name) {
		record.fileNames = append(record.fileNames, name)
	}
	return name, err
}

func (l *Lease) replaceFile(name string, contents []byte) error {
	temporaryPath, err := l.newTemporaryPath(".")
	if err != nil {
		return err
	}
	return l.writeFileAtomically(temporaryPath, name, contents, l.checkValidity)
}

// writeFileAtomically calls check directly before the rename.
func (l *Lease) writeFileAtomically(temporaryPath, name string, contents []byte, check func() error) error {
	file, err := l.root.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = l.root.Remove(temporaryPath) }()
	_, err = file.Write(contents)
	if err := errors.Join(err, syncAndClose(file), check()); err != nil {
		return err
	}
	return l.root.Rename(temporaryPath, name)
}
