package leader

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
)

// hostSet holds the members of the cluster. Its methods change nothing.
type hostSet struct {
	hosts       []*host // by name
	hostsByName map[string]*host
}

func (s *hostSet) isCurrentStore(holder *gangpb.Holder) bool {
	h := s.hostsByName[holder.GetHost()]
	return h != nil && h.record.GetDescription().GetStoreId() == holder.GetStoreId()
}

func (s *hostSet) findDrainingHost(names []string) string {
	return s.findHostName(names, (*host).isDraining)
}

func (s *hostSet) findHost(name string) (*host, error) {
	if found := s.hostsByName[name]; found != nil {
		return found, nil
	}
	return nil, status.Errorf(codes.NotFound, "host %q does not exist", name)
}

// getRack returns "" for an unknown host.
func (s *hostSet) getRack(name string) string {
	if h := s.hostsByName[name]; h != nil {
		return h.record.GetDescription().GetRack()
	}
	return ""
}

// collectAddresses returns the addresses of those names that are hosts.
func (s *hostSet) collectAddresses(nameLists ...[]string) map[string]*gangpb.HostAddress {
	addresses := map[string]*gangpb.HostAddress{}
	for _, name := range slices.Concat(nameLists...) {
		if h := s.hostsByName[name]; h != nil {
			addresses[name] = h.getAddress()
		}
	}
	return addresses
}

// findUnreachableDirectoryImage returns an image of the job's directory that no live host holds, or nil.
func (s *hostSet) findUnreachableDirectoryImage(j *job) *gangpb.SavedImage {
	for _, image := range j.GetCheckpoint().ListDirectoryImages() {
		if len(s.listLiveHolders(image)) == 0 {
			return image
		}
	}
	return nil
}

func (s *hostSet) listHostNames(include func(*host) bool) []string {
	var names []string
	for _, h := range s.hosts {
		if include(h) {
			names = append(names, h.name)
		}
	}
	return names
}

func (s *hostSet) spansRacks(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return s.getRack(name) != s.getRack(names[0]) })
}

func (s *hostSet) listLiveHolders(image *gangpb.SavedImage) []string {
	return slices.DeleteFunc(listHolderHosts(image), func(name string) bool { return !s.isHostLive(name) })
}

func (s *hostSet) isHostLive(name string) bool {
	h := s.hostsByName[name]
	return h != nil && h.isLive()
}

func (s *hostSet) isHostAbsent(name string) bool {
	h := s.hostsByName[name]
	return h != nil && h.isAbsent()
}

// findHostWithMostDiskSpace returns the first such host among names, or nil if there is none.
func (s *hostSet) findHostWithMostDiskSpace(names []string) (best *host) {
	for _, name := range names {
		if h := s.hostsByName[name]; h != nil && (best == nil || h.getDisk().RoomBytes > best.getDisk().RoomBytes) {
			best = h
		}
	}
	return best
}
