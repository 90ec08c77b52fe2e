# A chaos run in which no write passed amid the faults

This is open, and not explained. `lab chaos --seed 930107` failed once, with three seeds on four cores: "no write was acknowledged between the first fault and the healing". Nothing was lost or wrong.

The cluster had three nodes. All lost power at 1.1 s, had restarted by 2.5 s, and two followed the leading coordinator by 2.9 s. The third lost large packets to that coordinator from 2.7 s. From 5 s the other two were killed or wiped.
So writes had about two seconds in which to pass, and neither a put nor a get did. The promises allow a restart longer than that. We have not shown what the shards waited for, so the check is unchanged.
