package manager

import (
	"slices"
	"sync"
)

// anyChange is the topic of every stored change. The other topics are job IDs.
const anyChange = ""

// notifier wakes the subscribers of a topic. Notifications that a subscriber has not received yet
// merge into one.
type notifier struct {
	mu          sync.Mutex
	subscribers map[string][]chan struct{}
}

func (n *notifier) subscribe(topic string) (changed <-chan struct{}, unsubscribe func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.subscribers == nil {
		n.subscribers = map[string][]chan struct{}{}
	}
	subscriber := make(chan struct{}, 1)
	n.subscribers[topic] = append(n.subscribers[topic], subscriber)
	return subscriber, func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.subscribers[topic] = slices.DeleteFunc(n.subscribers[topic], func(other chan struct{}) bool { return other == subscriber })
		if len(n.subscribers[topic]) == 0 {
			delete(n.subscribers, topic)
		}
	}
}

func (n *notifier) notify(topics ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, topic := range topics {
		for _, subscriber := range n.subscribers[topic] {
			select {
			case subscriber <- struct{}{}:
			default:
			}
		}
	}
}
