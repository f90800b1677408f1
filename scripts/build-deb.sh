#!/usr/bin/env bash
# Packages a tilelog binary, for the architecture and version that it was built with.
set -euo pipefail
umask 022
[ $# = 2 ] || { echo "usage: $0 BINARY OUTPUT_FILE" >&2; exit 2; }
binary=$(realpath "$1")
output_file=$(realpath "$2")
cd "$(dirname "$0")/.."

root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
install -D "$binary" "$root/usr/bin/tilelog"
install -D -m 644 -t "$root/lib/systemd/system" deploy/tilelog.service
install -D -t "$root/DEBIAN" deploy/debian/{postinst,prerm}
install -D -m 644 LICENSE "$root/usr/share/doc/tilelog/copyright"
cp -r --parents README.md CHANGELOG.md docs deploy/{haproxy.cfg,nginx-cache.conf,prometheus.yml,alerts.yml,grafana-dashboard.json} "$root/usr/share/doc/tilelog"

version=$(go version -m "$binary" | awk '$1 == "mod" { print $3 }' | sed 's/(devel)/0-devel/; s/^v//; s/-/~/g')
architecture=$(go version -m "$binary" | sed -n 's/.*GOARCH=//p')
native_command=("$binary")
[ "$architecture" = "$(go env GOHOSTARCH)" ] || native_command=(go run ./cmd/tilelog)
for completion in bash:bash-completion/completions/tilelog zsh:zsh/vendor-completions/_tilelog fish:fish/vendor_completions.d/tilelog.fish; do
  "${native_command[@]}" completion "${completion%%:*}" | install -D -m 644 /dev/stdin "$root/usr/share/${completion#*:}"
done

cat deploy/debian/control - >"$root/DEBIAN/control" <<END
Version: $version
Architecture: $architecture
Installed-Size: $(du -sk "$root" | cut -f1)
END
chmod -R go=rX "$root"
dpkg-deb --root-owner-group -z1 --build "$root" "$output_file"
