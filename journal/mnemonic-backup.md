# Words as the backup of a key

**Problem.** A customer's only backup was a key file with its passphrase, which a wallet page cannot ask anyone to type.

**Options.** Encoding a key's 32-byte seed directly as 24 words would have given every existing key a backup. It was rejected, because other BIP-39 software would derive
another key from the same valid words. The key is instead SLIP-10's at `m/44'/5263956'/0'`, and an older key has no words. Its owner moves the funds with the amount `all`.

A BIP-39 passphrase is not supported: any typo in it silently gives an empty account. New mnemonics have 24 words, because the checksum of 12 misses one wrong word in 16.
Numbers are used to sort the words, and not dropped, because a card in two columns is copied row by row. The library's errors quote the unknown word, so the SDK reports its position instead.

**`all` with an ID.** A repeated command sees another balance, so the computed amount would conflict with the first payment. The command reads the balance, then looks up the ID,
and takes the amount of the payment that used it. If that payment was still pending, the conflict is resolved in the same way. `internal/cli/testdata/signers.txtar` forces this race.
