package leader

import (
	"fmt"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// RecordManagerChange records that user has added or removed a manager. hasOtherManagers replaces that of Config.
func (c *Core) RecordManagerChange(user, name string, isAdded, hasOtherManagers bool) {
	c.isolation.hasOtherManagers = hasOtherManagers
	eventType, verb := gangpb.EventManagerRemoved, "removed"
	if isAdded {
		eventType, verb = gangpb.EventManagerAdded, "added"
	}
	c.record(&statepb.Change{}, &gangpb.Event{Type: eventType, Message: fmt.Sprintf("%s %s manager %s", user, verb, name), Labels: map[string]string{"manager": name}})
}
