package zone

import "path/filepath"

// listDiskPaths returns the directories in /sys/block of the machine's physical disks.
func listDiskPaths() []string {
	paths, _ := filepath.Glob("/sys/block/*/device") // The pattern is valid.
	for index, path := range paths {
		paths[index] = filepath.Dir(path)
	}
	return paths
}

// listDisks returns the numbers, as "MAJOR:MINOR", of the machine's writable physical disks.
func listDisks() []string {
	var disks []string
	for _, path := range listDiskPaths() {
		if number := readSetting(filepath.Join(path, "dev")); number != "" && readSetting(filepath.Join(path, "ro")) == "0" {
			disks = append(disks, number)
		}
	}
	return disks
}
