package joblog

// GetUnsavedBytes returns the size of the records that no accepted snapshot has.
func (l *Log) GetUnsavedBytes() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.records.size - l.records.savedSize
}
