package stragglerpb

// UnregisteredWork is the NeighborUsage.Name of all processes that are neither ranks nor batch jobs.
const UnregisteredWork = "unregistered"
