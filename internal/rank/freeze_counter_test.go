package rank

import "testing"

type fakeEndpoint struct{ isFreezing bool }

func (e *fakeEndpoint) BeginFreeze() { e.isFreezing = true }
func (e *fakeEndpoint) EndFreeze()   { e.isFreezing = false }

func TestEndpointFreezesUntilTheLastFreezeEnds(t *testing.T) {
	var counter freezeCounter
	endpoint := &fakeEndpoint{isFreezing: true}
	for index, test := range []struct {
		call     func(freezable)
		expected bool
	}{{counter.end, false}, {counter.begin, true}, {counter.begin, true}, {counter.end, true}, {counter.end, false}} {
		if test.call(endpoint); endpoint.isFreezing != test.expected {
			t.Errorf("after call %d, isFreezing is %t, expected %t", index, endpoint.isFreezing, test.expected)
		}
	}
}
