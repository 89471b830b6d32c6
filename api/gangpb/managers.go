package gangpb

import (
	"slices"
	"strings"
)

// FindManager returns nil if the set has no manager with this name.
func (x *ManagerSet) FindManager(name string) *Manager {
	if index := slices.IndexFunc(x.GetManagers(), func(manager *Manager) bool { return manager.GetName() == name }); index >= 0 {
		return x.Managers[index]
	}
	return nil
}

// ListVoters returns the managers that are not joining.
func (x *ManagerSet) ListVoters() []*Manager {
	return slices.DeleteFunc(slices.Clone(x.GetManagers()), (*Manager).GetIsJoining)
}

// GetQuorum returns the size of a majority of the voters.
func (x *ManagerSet) GetQuorum() int { return len(x.ListVoters())/2 + 1 }

// IsSoleVoter reports whether the named manager votes, and no other does.
func (x *ManagerSet) IsSoleVoter(name string) bool {
	voters := x.ListVoters()
	return len(voters) == 1 && voters[0].GetName() == name
}

// ListAddresses returns the addresses for clients that the managers have announced.
func (x *ManagerSet) ListAddresses() (addresses []string) {
	for _, manager := range x.GetManagers() {
		if manager.GetAddress() != "" {
			addresses = append(addresses, manager.GetAddress())
		}
	}
	return addresses
}

// FormatName returns the state as users see it, such as "follower".
func (x ManagerState) FormatName() string {
	return strings.ToLower(strings.TrimPrefix(x.String(), "MANAGER_STATE_"))
}
