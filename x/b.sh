n=$(cat /tmp/cold-n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/cold-n; shift $n; IFS=/ read a b <<< "$1"
go() { set -- $1 $2 $3; case $3 in [0-9]) python3 x/one.py "$@";; *) python3 x/two.py "$@";; esac > /tmp/cold-$1.txt 2>&1; }
go a 0-15 "$a" & sleep 1; go b 16-31 "$b"; wait; cat /tmp/cold-[ab].txt
