# Answers the prompts of the manual's commands.

tilelog() { command tilelog "$@" <<< yes; }

gpg() { command gpg --homedir "$HOSTS" --no-autostart --batch --quiet --s2k-count 65536 --passphrase test "$@"; }
