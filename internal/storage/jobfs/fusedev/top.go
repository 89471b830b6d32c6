package fusedev

// RunAtTop calls task with a descriptor of the mount's top directory, on a thread that may wait for the mount. task
// must use only descriptors that it opens itself, with package unix. The handler must not call it.
func (d *Device) RunAtTop(task func(top int) error) error { return d.runAtRoot(task) }
