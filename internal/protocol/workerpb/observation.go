package workerpb

import "time"

// ObservationTime separates two scans of a running rank if the second is to tell the memory that keeps
// changing from the memory that changed once. It exceeds the time for which package memory trusts one scan.
const ObservationTime = 2100 * time.Millisecond
