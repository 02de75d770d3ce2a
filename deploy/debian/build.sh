#!/usr/bin/env bash
# Builds a release's files in dist: a Debian package, the same files as a tar archive, and their checksums.
# It needs dpkg-dev and Python. Give it a binary to skip the build.
set -euo pipefail
umask 022
binary=${1:+$(realpath "$1")}
cd "$(dirname "$0")/../.."
if [[ -z $binary ]]; then
    cargo build --release --locked -p seine
    binary=$(realpath "${CARGO_TARGET_DIR:-target}/release/seine")
fi
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
root=$work/root

install -Ds "$binary" "$root/usr/bin/seine"
install -Dm644 -t "$root/usr/lib/systemd/system" deploy/systemd/*.service
install -Dm644 -t "$root/etc/seine" deploy/seine.toml
deploy/debian/manual.py "$root/usr/share/doc/seine"
install -Dm755 -t "$root/DEBIAN" deploy/debian/{preinst,postinst,prerm,postrm}
echo /etc/seine/seine.toml >"$root/DEBIAN/conffiles"
completions() { "$binary" completions "$1" | install -Dm644 /dev/stdin "$root/usr/share/$2"; }
completions bash bash-completion/completions/seine
completions zsh zsh/vendor-completions/_seine
completions fish fish/vendor_completions.d/seine.fish

# dpkg-shlibdeps insists on a source tree.
install -D /dev/null "$work/debian/control"
libraries=$(cd "$work" && dpkg-shlibdeps -O "$root/usr/bin/seine")
version=$("$binary" --version)
version=${version#seine } architecture=$(dpkg --print-architecture)
cat >"$root/DEBIAN/control" <<END
Package: seine
Version: $version
Architecture: $architecture
Maintainer: Seine maintainers <root@localhost>
Installed-Size: $(du -sk "$root" | cut -f1)
Depends: ${libraries#shlibs:Depends=}, passwd, procps
Section: net
Priority: optional
Description: elastic network intrusion detector
 Seine grows and shrinks with traffic, and alerts exactly as one big box would.
END
mkdir -p dist
cd dist
name=seine_${version}_$architecture
dpkg-deb --root-owner-group --build "$root" "$name.deb"
tar -czf "$name.tar.gz" --owner=0 --group=0 -C "$root" etc usr
sha256sum "$name".{deb,tar.gz} >"$name.sha256"
