package gangpb

import "fmt"

// ListHosts returns the silent hosts, and then both ends of each silent link. A name may repeat.
func (x *Outage) ListHosts() []string {
	hosts := append([]string(nil), x.GetSilentHosts()...)
	for _, link := range x.GetLinks() {
		hosts = append(hosts, link.GetPeer(), link.GetReporter())
	}
	return hosts
}

// FormatCause names the first silent host or link.
func (x *Outage) FormatCause() string {
	switch hosts, links := x.GetSilentHosts(), x.GetLinks(); {
	case len(hosts) > 1:
		return fmt.Sprintf("host %s and %d more do not answer", hosts[0], len(hosts)-1)
	case len(hosts) == 1:
		return fmt.Sprintf("host %s does not answer", hosts[0])
	case len(links) > 0:
		return fmt.Sprintf("host %s cannot reach host %s", links[0].GetReporter(), links[0].GetPeer())
	default:
		return "the hosts are returning"
	}
}
