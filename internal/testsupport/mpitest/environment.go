package mpitest

import "slices"

// ListTCPEnvironment returns the variables that restrict MPICH to TCP on the loopback interface.
func ListTCPEnvironment() []string { return slices.Clone(tcpEnvironment) }
