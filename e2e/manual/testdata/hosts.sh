# Replaces the commands with which the manual reaches its hosts. Each host is the
# directory $HOSTS/NAME, and its service is a process on this machine.

ssh() (
  HOST=$HOSTS/$1
  shift
  mkdir -p "$HOST/etc"
  command="$*"
  command=${command//\/etc\/tilelog/$HOST/etc}
  eval "${command//\/var\/lib\/tilelog/$HOST/data}"
)

sudo() { "$@"; }

# A node holds a lock on its data directory until it exits.
signal_service() { kill "$1" "$(cat "$HOST/pid")" && rm "$HOST/pid" && flock "$HOST/data" true; }

systemctl() {
  case $1 in
    start | enable)
      tilelog serve --config "$HOST/etc/config.yaml" >> "$HOST/log" 2>&1 &
      echo $! > "$HOST/pid"
      ;;
    stop | disable) signal_service -TERM ;;
    kill) signal_service -KILL ;;
    restart) systemctl stop && systemctl start ;;
    *) return 1 ;;
  esac
}

gpg() { command gpg --homedir "$HOSTS" --no-autostart --batch --quiet --s2k-count 65536 --passphrase test "$@"; }
