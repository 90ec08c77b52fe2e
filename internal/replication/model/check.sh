#!/usr/bin/env bash
# Checks the models with Spin, which needs a C compiler.
#   check.sh          the small cases, which CI runs
#   check.sh large    the large ones too
set -euo pipefail
models=$(cd "$(dirname "$0")" && pwd)

# Each line has the expected result, a model, and its options.
small='
holds group -DHEAR_EVERYONE
fails group -DHEAR_EVERYONE -DSERVES
holds group -DENTRIES=2 -DSERVES -DLOG_ONLY
holds group -DENTRIES=2 -DSERVES -DLOG_ONLY -DGROUP_WITNESSES
holds group -DMOVE -DLOG_ONLY -DVICTIM=3
holds group -DASLEEP -DENTRIES=2 -DSERVES -DLOG_ONLY
fails group -DASLEEP -DANY_RUN_IS_APPOINTED
fails group -DASLEEP -DASLEEP_READS_ALONE
fails group -DNO_GATE
fails group -DNO_VOTE_GATE
fails group -DOWN_PROMISE_IS_FIRM
fails group -DTERMS=3 -DREPEAT_VOTE
fails group -DNO_PROOF
fails group -DANY_RUN_CERTIFIES
fails group -DSERVES -DLOG_ONLY -DLOG_ONLY_NEVER_LEADS
holds fill
fails fill -DNO_DATA_SYNC
fails fill -DNO_RECORD_SYNC
fails fill -DTRIMS_WITHOUT_DATA
fails fill -DSNAPSHOT_PAST_COMMIT
fails fill -DFILLS_TWICE
fails fill -DKEEPS_LOADER_RECORD
holds witnesses -DSERVES
fails witnesses -DANY_THREE
fails witnesses -DTWO_WITNESSES
fails witnesses -DSURE_OF_ANY_STAMP
holds witness_twins -DSTAMPS=2
fails witness_twins -DSTAMPS=2 -DANY_THREE_HOLD
fails witness_twins -DSTAMPS=2 -DANY_RUN_PROVES
fails witness_twins -DSTAMPS=2 -DUNLISTS_AT_ONCE
fails witness_twins -DSTAMPS=2 -DANY_RUN_HAS_ENDED
holds ended
fails ended -DNO_AUDIT
fails ended -DNOT_FIRM
fails ended -DFIRM_ONLY_AT_FIRST
fails ended -DEVERY_HOLDER_HAS_ENDED
holds twins -DTERMS=2
holds twins -DNO_WITNESSES
fails twins -DNO_WITNESSES -DMEMBERS_TAKE_ANY_RUN
fails twins -DTERMS=2 -DMEMBERS_TAKE_ANY_RUN
fails twins -DTERMS=2 -DWITNESSES_TAKE_ANY_RUN
fails twins -DTERMS=2 -DREADS_NOT_FIRM
fails twins -DTERMS=2 -DRUNS=2 -DNO_ACCOUNTING
fails twins -DSETTLES_ANY_LOG
fails twins -DNO_WITNESSES -DTERMS=2 -DSETTLES_UNMET
fails twins -DTERMS=2 -DRUNS=2 -DSETTLES_UNACCOUNTED
holds keepers
holds keepers -DLEADERS=2 -DCHANGE
fails keepers -DMAJORITY
fails keepers -DIGNORES_PROPOSED
fails keepers -DACCEPTS_ANY_EPOCH
fails keepers -DUNCONFIRMED_READS
fails keepers -DLEADERS=2 -DCHANGE -DKEEPS_EPOCH
holds old_catalog
holds old_catalog -DCLONES -DLOSSES=1
holds old_catalog -DCLONES -DUNFORCED
fails old_catalog -DCLONES -DUNFORCED -DANY_RUNS_ELECT
fails old_catalog -DCLONES -DUNFORCED -DANY_RUNS_GO_ON
fails old_catalog -DELECTS_ON_EXCUSES -DANY_RUNS_GO_ON
fails old_catalog -DFOUNDS_ALONE
fails old_catalog -DFORCES_ALONE
fails old_catalog -DIGNORES_HELLOS
fails old_catalog -DCOMPARES_REVISIONS
holds founding
holds founding -DUPGRADE
holds founding -DLOST
fails founding -DLOST -DNO_ORDER
fails founding -DONE_NODE_SUFFICES
fails founding -DACTS_FIRST
fails founding -DUPGRADE -DHALF_SUFFICES
fails founding -DUPGRADE -DACTS_FIRST
holds changed_cut -DWRITES=1
fails changed_cut -DWRITES=1 -DRESTART_VOUCHES
fails changed_cut -DWRITES=1 -DABSENT_VOUCHES
fails changed_cut -DWRITES=1 -DIGNORES_RECORDS
fails changed_cut -DWRITES=1 -DIGNORES_LATE_MEMBER
fails changed_cut -DWRITES=1 -DIGNORES_FORMER_MEMBER
fails changed_cut -DWRITES=1 -DNO_LAST_ROUND
fails changed_cut -DWRITES=1 -DFORGETS_AT_ASK
fails changed_cut -DWRITES=1 -DFORGETS_AT_COMMIT
holds pinned_cut -DLOG=2
fails pinned_cut -DLOG=2 -DUNCONFIRMED
fails pinned_cut -DLOG=2 -DIGNORES_INDEXES
fails pinned_cut -DLOG=2 -DNO_MARK_ON_WRITE
fails pinned_cut -DLOG=2 -DIGNORES_LAPSE
fails pinned_cut -DLOG=2 -DIGNORES_TERM
fails pinned_cut -DLOG=2 -DIGNORES_REFUSAL
fails pinned_cut -DLAST_MARK
holds prunes
fails prunes -DJOBS=2 -DONE_ROUND
fails prunes -DNO_SCAN_HOLD
fails prunes -DJOBS=1 -DNO_PARENT_CHECK
'
large='
holds pinned_cut
holds changed_cut
holds changed_cut -DWRITES=1 -DFAULTS=2
holds keepers -DKEEPERS=6 -DLEADERS=2
holds keepers -DCHANGE
holds old_catalog -DSTATES=4
holds old_catalog -DCLONES
holds twins
holds twins -DRUNS=2 -DNO_WITNESSES
holds twins -DTERMS=2 -DRUNS=2
holds witnesses -DSERVES -DRUNS=2
holds witnesses -DSERVES -DW=6
holds witness_twins
holds witness_twins -DSTAMPS=2 -DW=6
holds group -DTERMS=3 -DHEAR_EVERYONE
holds group -DTERMS=3 -DSERVES -DLOG_ONLY
holds group -DTERMS=3 -DSERVES -DLOG_ONLY -DGROUP_WITNESSES
holds group -DMOVE -DLOG_ONLY
holds group -DMOVE -DLOG_ONLY -DGROUP_WITNESSES
holds group -DENTRIES=2 -DMOVE -DLOG_ONLY -DVICTIM=3
holds group -DENTRIES=2 -DMOVE -DLOG_ONLY -DVICTIM=3 -DGROUP_WITNESSES
'

work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
cd "$work"
cases=$small status=0
if [[ ${1:-} == large ]]; then
  cases+=$large
fi
while read -r -a words; do
  ((${#words[@]} > 0)) || continue
  spin "${words[@]:2}" -a "$models/${words[1]}.pml"
  cc -O1 -w -DSAFETY -DNOREDUCE -DMEMLIM=16000 -o pan pan.c
  ./pan -E -w25 -m5000000 >report
  result=unfinished
  if grep -q 'assertion violated' report; then
    result=fails
  elif grep -q 'errors: 0' report && ! grep -qE 'not completed|too small' report; then
    result=holds
  fi
  printf '%-10s %11s states  %s\n' "$result" "$(awk '/states, stored/ {print $1}' report)" "${words[*]:1}"
  if [[ $result != "${words[0]}" ]]; then
    printf 'Expected: %s\n' "${words[0]}"
    head -5 report
    status=1
  fi
done <<<"$cases"
exit $status
