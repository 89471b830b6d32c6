package dirformat

import "github.com/zeebo/xxh3"

// RenameClaimKind is the kind of the claim for renaming a path.
const RenameClaimKind = "rename "

// ComputeClaimKey returns gangpb.Claim.Key.
func ComputeClaimKey(kind, truePath string) uint64 { return xxh3.HashString(kind + truePath) }
