package scheduler

import "fmt"

// DescribeNoise returns a clause with what MigrationRequest.MaxNoise is compared with.
func (h *Host) DescribeNoise() string {
	description := fmt.Sprintf("its noise is %.2f", h.Noise)
	if h.isSlow {
		description += fmt.Sprintf(", and its slowness costs %.2f more", h.speedLoss)
	}
	if h.isDisturbed() && h.HiddenLoss != nil {
		description += fmt.Sprintf(", and a recent straggler lost %.2f more", *h.HiddenLoss)
	}
	return description
}
