#!/usr/bin/env bash
# usage: deploy/guided-build.sh [CAPTURE...]
# Builds target/guided/seine, which the compiler lays out by a profile of a cluster at work. It trains on generated
# traffic, and on any captures given. It needs the llvm-profdata of rustc's LLVM: on PATH, in $LLVM_PROFDATA, or from
# `rustup component add llvm-tools`. docs/performance.md says what it gains.
set -euo pipefail
captures=()
for capture; do captures+=("$(realpath "$capture")"); done
cd "$(dirname "$0")/.."

host=$(rustc --print host-tuple)
llvm=$(rustc -vV | sed -n 's/^LLVM version: \([0-9]*\).*/\1/p')
PATH=$(rustc --print sysroot)/lib/rustlib/$host/bin:$PATH
profdata=${LLVM_PROFDATA:-$(command -v "llvm-profdata-$llvm" || echo llvm-profdata)}
if [[ $("$profdata" merge --version 2>&1) != *"version $llvm."* ]]; then
    echo "error: this needs the llvm-profdata of LLVM $llvm; try \`rustup component add llvm-tools\`" >&2
    exit 1
fi

out=$PWD/target/guided
work=$out/training
seine=$work/seine
rm -rf "$work"
mkdir -p "$work"
export SEINE_DIR=$work/cluster
trap '"$seine" down 2>/dev/null || true; rm -rf "$work"' EXIT

# With --target, build scripts and macros are built without the flags.
build() {
    RUSTFLAGS="${RUSTFLAGS-} -Cllvm-args=-disable-vp $2" \
        cargo build --release --locked -p seine --target "$host" --target-dir "$out"
    cp --remove-destination "$out/$host/release/seine" "$1"
}

# The first word says whether the cluster has networks, a feed and the history. The others are for `seine ingest`.
train() {
    if [[ $1 == all-on ]]; then
        "$seine" up --workers 2 --history 1d --network ours=160.0.0.0/16,3fff:c::/32,100.64.0.0/10,10.0.0.0/8
        "$seine" lists load threats "$work/feed.txt"
    else
        "$seine" up --workers 2
    fi
    if [[ $2 == -i ]]; then
        # A live tap stays open. It may refuse frames, since this build is slow.
        timeout 25 "$seine" ingest -i "$3,seconds=20,start=$(($(date +%s) + 3))" || (($? == 124))
    else
        "$seine" ingest --wait "${@:2}"
    fi
    "$seine" down
    rm -r "$SEINE_DIR"
}

# `seine down` kills the nodes, so they count straight into their files: that is %c, which needs the relocation.
# Such files cannot hold a profile of values, which -disable-vp leaves out.
build "$seine" "-Cprofile-generate -Cllvm-args=-runtime-counter-relocation"
for ((n = 0; n < 20000; n++)); do
    echo "245.$((RANDOM % 256)).$((RANDOM % 256)).$((n % 256))"$'\n'"$RANDOM-$n.listed.example"
done >"$work/feed.txt"
export LLVM_PROFILE_FILE=$work/unused.profraw
"$seine" gen seed=901,rate=300k,seconds=12,taps=1,today,sealed,cut --merged "$work/today.pcap"
"$seine" gen seed=902,rate=100k,seconds=10,taps=1,read=0.15 --merged "$work/clear.pcap"
"$seine" gen seed=903,rate=50k,seconds=8,taps=1,carrier,alerts=500,cut --merged "$work/scans.pcap"

export LLVM_PROFILE_FILE=$work/profiles/%p%c.profraw
train all-on -r "$work/today.pcap"
train all-on -i gen:seed=904,rate=50k,taps=1,today,sealed
for capture in "$work/clear.pcap" "$work/scans.pcap" "${captures[@]}"; do
    train plain -r "$capture"
    "$seine" detect -r "$capture" >/dev/null
done
"$profdata" merge --output "$work/seine.profdata" "$work/profiles"

# Cargo knows a profile only by its name, so the name follows the contents.
profile=$work/$(cksum <"$work/seine.profdata" | cut -d' ' -f1).profdata
mv "$work/seine.profdata" "$profile"
export LLVM_PROFILE_FILE=$work/unused.profraw
build "$out/seine" "-Cprofile-use=$profile"
echo "Built $out/seine"
