package gangpb

import "slices"

// ListDestinations returns the destination of each of Ranks. The migration may be nil.
func (x *Migration) ListDestinations() []string {
	if len(x.GetDestinations()) > 0 {
		return x.Destinations
	}
	return slices.Repeat([]string{x.GetDestination()}, len(x.GetRanks()))
}
