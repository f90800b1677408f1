# Runs a command in a new mount namespace, with the files and the user of a container.
# usage: start-container.sh HOSTS_FILE BINARY USER:GROUP [SOURCE TARGET MODE]... -- COMMAND...
set -eu
hosts_file=$1 binary=$2 user=$3
shift 3
mount -t tmpfs -o mode=755 tmpfs /etc
mount -t tmpfs -o mode=755 tmpfs /var/lib
install -m 644 "$hosts_file" /etc/hosts
mkdir /var/lib/bin
touch /var/lib/bin/tilelog
mount --bind "$binary" /var/lib/bin/tilelog
while [ "$1" != -- ]; do
  mkdir -p "$2"
  mount --bind -o "$3" "$1" "$2"
  shift 3
done
shift
# The user can write to no other directory.
mount -t tmpfs -o ro tmpfs /tmp
cd /
PATH=/var/lib/bin:$PATH exec setpriv --reuid "${user%:*}" --regid "${user#*:}" --clear-groups --no-new-privs "$@"
