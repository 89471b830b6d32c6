package store

import "time"

// maxSaveIdleTime is how long a store expects the commit of a save for which it has had no request.
const maxSaveIdleTime = 5 * time.Minute

// openSave describes the newest operation of a job that has stored blocks here. Its commit frees about as much as it has stored.
type openSave struct {
	generation  Generation
	requestTime time.Time
	// storedBytes were written since the pins below releasedFloor were dropped.
	storedBytes   uint64
	releasedFloor Generation
}

func (j *job) recordSaveRequest(generation Generation) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if !generation.isBelow(j.save.generation) {
		j.save.generation, j.save.requestTime = generation, time.Now()
	}
}

// ReclaimSpace frees all garbage, and estimates how much more the commits of the saves in progress will free.
func (s *Store) ReclaimSpace() (pendingBytes uint64) {
	s.mu.Lock()
	for _, j := range s.jobs {
		j.mu.Lock()
		if j.save.releasedFloor.isBelow(j.save.generation) && !j.save.generation.isBelow(j.abandonedBelow) && time.Since(j.save.requestTime) < maxSaveIdleTime {
			pendingBytes += j.save.storedBytes
		}
		j.mu.Unlock()
	}
	s.mu.Unlock()
	s.reclaimSpace()
	return pendingBytes
}
