package fsclient

// RunAtTop is fusedev.Device.RunAtTop: the only way for the process that serves a mount to access it.
func (m *Mount) RunAtTop(task func(top int) error) error { return m.device.RunAtTop(task) }
