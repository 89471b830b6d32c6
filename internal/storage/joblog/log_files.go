package joblog

// Directory is the job directory, as far as it holds files to which the user has redirected the job's streams.
type Directory interface {
	// FindLogFile returns the inode number of the file at jobPath, or 0.
	FindLogFile(jobPath string) uint64
	OpenLogFile(inodeNumber uint64)
	AppendToLogFile(inodeNumber uint64, data []byte)
}

// CopyToFiles appends all further records to files of directory too. jobPaths is indexed by gangpb.LogStream. A log that
// continues from an image keeps its files instead, which the job may have renamed. The call precedes the first Append.
func (l *Log) CopyToFiles(directory Directory, jobPaths []string) {
	if l.fileInodes == nil {
		for _, jobPath := range jobPaths {
			l.fileInodes = append(l.fileInodes, directory.FindLogFile(jobPath))
		}
	}
	for _, inodeNumber := range l.fileInodes {
		directory.OpenLogFile(inodeNumber)
	}
	l.directory = directory
}

func (l *Log) appendToFileLocked(key streamKey, data []byte) {
	if index := int(key.stream); l.directory != nil && index >= 0 && index < len(l.fileInodes) && l.fileInodes[index] != 0 {
		l.directory.AppendToLogFile(l.fileInodes[index], data)
	}
}
