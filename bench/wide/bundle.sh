#!/usr/bin/env bash
# Usage: bundle.sh DIRECTORY MPICC
# Writes gang, the benchmark, bench/phases, the model and MPI's libraries into DIRECTORY, which then runs on any machine with a C library as new.
set -euo pipefail
directory=$(realpath -m "$1") mpicc=$2
cd "$(dirname "$0")/../.."
mkdir -p "$directory/lib"
CGO_ENABLED=0 go build -trimpath -o "$directory" ./cmd/gang ./bench/wide ./bench/phases
# The first link finds the libraries, and the second makes the model look only beside itself.
"$mpicc" -O2 -c -o "$directory/model.o" bench/wide/model/model.c
"$mpicc" -o "$directory/model" "$directory/model.o"
ldd "$directory/model" | awk '$3 ~ /^\// && $1 !~ /^lib(c|m|dl|rt|pthread)\.so/ { print $3 }' | xargs cp --dereference --target-directory "$directory/lib"
cc -o "$directory/model" "$directory/model.o" "$directory"/lib/libmpi*.so.* -Wl,--disable-new-dtags,-rpath,'$ORIGIN/lib',-rpath-link,"$directory/lib"
rm "$directory/model.o"
