package stragglerpb

// UnregisteredWork is the NeighborUsage.Name of the processes that have joined the commodity zone from other schedulers.
const UnregisteredWork = "unregistered"
