#!/bin/bash
# Usage: bench/scale/soak_report.sh DIRECTORY
#
# Prints the median of each of soak.sh's series in each quarter of the run.
set -eu
cd "$1"

# print_medians NAME FILE COLUMN
print_medians() {
	local count quarter
	count=$(($(wc -l <"$2") / 4))
	printf '%-40s' "$1"
	for quarter in 0 1 2 3; do
		printf '%9s' "$(tail -n +$((quarter * count + 1)) "$2" | head -n $count | cut -d' ' -f"$3" | sort -n | sed -n $((count / 2 + 1))p)"
	done
	echo
}

echo "jobs by exit code and digest:" "$(cut -d' ' -f2,3 jobs.txt | sort | uniq -c)"
print_medians "hosts' disk KiB" jobs.txt 4
print_medians "managers' disk KiB" jobs.txt 5
print_medians "etcd KiB" jobs.txt 6
for file in *.usage; do
	column=2
	for series in "resident KiB" "heap KiB" descriptors goroutines; do
		print_medians "${file%.usage} $series" "$file" $((column++))
	done
done
