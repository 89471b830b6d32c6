package scheduler

import "fmt"

// DescribeNoise returns a clause with what MigrationRequest.MaxNoise is compared with.
func (h *Host) DescribeNoise() string {
	switch {
	case h.isSlow:
		return fmt.Sprintf("it is slow, with a noise of %.2f", h.Noise)
	case h.isUnfit() && h.HiddenLoss != nil:
		return fmt.Sprintf("its noise is %.2f, and a recent straggler lost %.2f more", h.Noise, *h.HiddenLoss)
	}
	return fmt.Sprintf("its noise is %.2f", h.Noise)
}
