# Reads the logs of failed checks. It prints what each failed test said itself, and the head of each log's
# first race report or panic. They get equal shares of `room` bytes.

function add(part, line) { text[part] = text[part] substr(line, 1, 400) "\n" }

FNR == 1 { test = crashed = crash_lines = 0 }

/^=== |^DONE / { test = said_lines = 0 }
/^=== FAIL/ { test = ++parts; add(test, $0); next }

!crashed && /WARNING: DATA RACE|(^ *|: )(panic|fatal error): / {
  crashed = ++parts
  crash_lines = 30
  add(crashed, "=== A crash in " FILENAME)
}
crash_lines > 0 { crash_lines--; add(crashed, $0); next }

# A message begins with its file and line, and goes on in lines that are indented further.
test && /^ +[^ ]+\.go:[0-9]+: / { said_lines = 4 }
test && !/^ +[^ ]+\.go:[0-9]+: |^        / { said_lines = 0 }
test && said_lines > 0 { said_lines--; add(test, $0) }

# An error is among a test's first messages if it then explains itself, and among its last if it logs as it goes.
END {
  for (i = 1; i <= parts; i++) {
    share = int(room / (parts < 16 ? parts : 16))
    all = text[i]
    if (length(all) > share) all = substr(all, 1, int(share * 2 / 3)) "\n[...]\n" substr(all, length(all) - int(share / 3) + 8)
    if ((printed += length(all)) > room) exit
    printf "%s", all
  }
}
