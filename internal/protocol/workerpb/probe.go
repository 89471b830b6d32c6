package workerpb

// FastLinkBytesPerSecond is the result of a Probe from which the agents' CPUs may have limited it, and not the link.
const FastLinkBytesPerSecond = 500e6
