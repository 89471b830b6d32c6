package jobfs

import (
	"maps"
	"slices"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// pendingCommand is a jobfspb.MountCommand that its mount has not acknowledged.
type pendingCommand struct {
	command *jobfspb.MountCommand
	waiter  *call
}

// sendCommand makes c wait for command. If c is deferred, it is then executed again, and otherwise answered.
func sendCommand(c *call, mount *attachment, node *Inode, command *jobfspb.MountCommand) {
	c.commandCount++
	mount.lastCommandID++
	command.Mount, command.Inode, command.Id = mount.id, node.number, mount.lastCommandID
	mount.commands[command.Id] = pendingCommand{command, c}
	mount.session.queue.Push(&jobfspb.Response{Command: command}, nil)
}

func (s *Server) finishCommand(mount *attachment, id uint64) {
	c := mount.commands[id].waiter
	if c == nil {
		return
	}
	delete(mount.commands, id)
	if c.commandCount--; c.commandCount > 0 {
		return
	}
	if !c.isApplied {
		s.executeLocked(c)
		return
	}
	// A recall may have overtaken the response.
	if state := c.response.Inode; state != nil {
		state.Lease = jobfspb.Lease_LEASE_NONE
	}
	c.response.HasNamespaceLease = false
	c.sendResponse(nil)
}

func (s *Server) cancelCommands(mount *attachment) {
	for _, id := range slices.Sorted(maps.Keys(mount.commands)) {
		s.finishCommand(mount, id)
	}
}

// probeMounts defers c, once, until the selected mounts of other ranks have forwarded their queued closes of
// c.node. close and munmap return before the kernel delivers the RELEASE request that ends a lock or a
// mapping, so a rank may already have told the requester that the file is free.
func probeMounts(c *call, isSelected func(*attachment, *openState) bool) error {
	if c.hasProbed {
		return nil
	}
	c.hasProbed = true
	sendToOtherRanks(c, isSelected, func() *jobfspb.MountCommand {
		return &jobfspb.MountCommand{Action: &jobfspb.MountCommand_Probe{Probe: true}}
	})
	return c.deferForCommands()
}

// sendToOtherRanks sends a command to each selected, active mount of another rank that has c.node open.
func sendToOtherRanks(c *call, isSelected func(*attachment, *openState) bool, newCommand func() *jobfspb.MountCommand) {
	for mount, open := range c.node.getSharing().opens {
		if mount.rank != c.mount.rank && !mount.isRestoring && isSelected(mount, open) {
			sendCommand(c, mount, c.node, newCommand())
		}
	}
}

func (c *call) deferForCommands() error {
	if c.commandCount > 0 {
		return errDeferred
	}
	return nil
}

// announceRename tells the other mounts the new path of node, if it is a directory. Each kernel resolves ".."
// and getcwd from its own cache. A restoring mount catches up when it is activated.
func (s *Server) announceRename(c *call, node *Inode) {
	if node.Children == nil {
		return
	}
	for session := range s.sessions {
		for _, mount := range session.mounts {
			if mount.isRestoring {
				mount.renamedDirectories[node] = struct{}{}
			} else if mount != c.mount {
				sendNewPath(c, mount, node)
			}
		}
	}
}

// announceMissedRenames follows the activation of c.mount.
func announceMissedRenames(c *call) {
	for node := range c.mount.renamedDirectories {
		if !node.isUnlinked() {
			sendNewPath(c, c.mount, node)
		}
	}
	clear(c.mount.renamedDirectories)
}

func sendNewPath(c *call, mount *attachment, node *Inode) {
	sendCommand(c, mount, node, &jobfspb.MountCommand{Action: &jobfspb.MountCommand_NewPath{NewPath: []byte(node.getPath())}})
}
