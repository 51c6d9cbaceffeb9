#!/usr/bin/env bash
# The API does not pay under the id of a message that the desk's key has sent.
# One desk sends it with the TypeScript client. One sends it with the commands, and is recovered. With $NOTERELAY_THIRD, a build of 04f6aac, a third sends it with that.
# CONTROL=1 has each send it with the commands, and keep its key.
OLD=$(realpath -e "${NOTERELAY_THIRD:-}" 2>/dev/null)
. "$(dirname "$0")/typescript.sh"
expect "the API answers 409, and the id has one note"
network 3
fetch_client
new_key payee.key >/dev/null
payee=$(address payee.key) n=0
for form in typescript recovered ${OLD:+old}; do
  key=net/desks/$((n++)).key
  must desk protect --key $key --recovery $form.recovery
  fund $key 100
  message=(send --key $key --to "$payee" --amount 0 --asset USD --memo $form --id note-1 --state sender)
  case ${CONTROL:-$form} in
  typescript)
    js $key "$payee" <<<'console.log((await open(args[0]).send("note-1", { to: args[1], asset: "USD", amount: 0n, memo: fromText("typescript") }).catch((error) => ({ outcome: error.failure }))).outcome);'
    [ "$SAID" = desk_key ] && continue
    [ "$SAID" = saved ] || broken "the message was $SAID" ;;
  old) NOTERELAY=$OLD must "${message[@]}" ;;
  *) must "${message[@]}" ;;
  esac
  if [ "${CONTROL:-$form}" = recovered ]; then must desk recover --recovery $form.recovery --out new.key; key=new.key; fi
  run_desk $key --credit-from none || broken "the desk did not start"
  must desk status --key $key
  status=$(curl -s --noproxy '*' -o /dev/null -w '%{http_code}' -H "Authorization: Bearer $(cat "$(awk '/secret file/ {print $3}' out)")" -H 'Content-Type: application/json' \
    "$(awk '$1 == "API" {print $2}' out)/v1/payments" -d "{\"id\":\"note-1\",\"to\":\"$payee\",\"amount\":\"5\",\"asset\":\"USD\",\"memo\":\"$form\"}")
  waiting payee.key $form
  [ "$status $COUNT" = "409 1" ] || fault "$form: $status and $COUNT notes"
  must desk stop --key $key
done
verdict "it does"
