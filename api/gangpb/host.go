package gangpb

import "strings"

// FormatName returns the state as users see it, such as "ready".
func (x HostState) FormatName() string {
	return strings.ToLower(strings.TrimPrefix(x.String(), "HOST_STATE_"))
}
