package store

// MeasureJobs returns the bytes that the blocks of each job occupy, without the jobs that have none, and the
// bytes that further blocks may.
func (s *Store) MeasureJobs() (bytesByJob map[string]uint64, freeBytes uint64) {
	bytesByJob = map[string]uint64{}
	for _, l := range s.listLineages() {
		if usedBytes := l.measureDiskUse(); usedBytes > 0 {
			bytesByJob[l.job.id] += usedBytes
		}
	}
	freeBytes, err := s.fs.GetFreeBytes(s.config.Directory)
	if err != nil {
		s.logger.Warn("cannot determine the store's free space", "error", err)
	}
	return bytesByJob, freeBytes - min(freeBytes, s.headroomBytes)
}
