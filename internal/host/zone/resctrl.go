package zone

import (
	"errors"
	"fmt"
	"math/bits"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

const (
	resctrlRoot = "/sys/fs/resctrl"
	// commodityCacheDivisor: the commodity zone's CPUs may fill one in this many cache ways.
	commodityCacheDivisor = 4
)

// createCachePartition confines the commodity zone's CPUs to part of the last-level cache, and
// returns a description of the partition. It leaves the default group alone, so ranks keep all ways.
func createCachePartition(root string, config Config, layout cpuLayout) (string, error) {
	fullMask, err := strconv.ParseUint(readSetting(filepath.Join(root, "info/L3/cbm_mask")), 16, 64)
	if err != nil {
		return "", errors.New("resctrl with L3 allocation is not mounted")
	}
	if layout.zonesOverlap || config.SharedCPUs {
		return "", errors.New("the commodity zone has no CPUs of its own")
	}
	minWays, _ := strconv.Atoi(readSetting(filepath.Join(root, "info/L3/min_cbm_bits")))
	allWays := bits.OnesCount64(fullMask)
	ways := max(1, minWays, allWays/commodityCacheDivisor)
	schema := buildCacheSchema(readSetting(filepath.Join(root, "schemata")), 1<<ways-1)

	directory := filepath.Join(root, getGroupName(config, "commodity"))
	if err := recordDirectories(config.StateDirectory, directory); err != nil {
		return "", err
	}
	if err := os.Mkdir(directory, 0o755); err != nil {
		return "", err
	}
	// The kernel rejects a schema that it does not apply, and prints masks in another width.
	err = errors.Join(writeSetting(filepath.Join(directory, "schemata"), schema+"\n"), setting{"cpus_list", formatCPUs(layout.commodity)}.writeAndVerify(directory))
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("resctrl: the commodity zone fills at most %d of %d cache ways", ways, allWays), nil
}

// buildCacheSchema returns an L3 line with mask for each cache in the L3 line of schemata.
func buildCacheSchema(schemata string, mask uint64) string {
	var entries []string
	for line := range strings.Lines(schemata) {
		if caches, found := strings.CutPrefix(strings.TrimSpace(line), "L3:"); found {
			for entry := range strings.SplitSeq(caches, ";") {
				id, _, _ := strings.Cut(entry, "=")
				entries = append(entries, fmt.Sprintf("%s=%x", id, mask))
			}
		}
	}
	return "L3:" + strings.Join(entries, ";")
}
