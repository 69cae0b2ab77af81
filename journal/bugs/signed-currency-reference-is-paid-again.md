# A negative amount as a reference was paid again

Found by a model that tested the [fix for text with a percent sign](text-with-percent-sign-is-refused.md), which caused it.
LibreOffice in Brazilian Portuguese writes `-R$ 12,5` as `-R$ 12,50`, which was paid again. So was `-R$ 3,23` for `(R$ 3,2345)`, also before that fix.

## Cause

The fix listed the prefixes that a quantity may have, and omitted a sign before the currency symbol. Nothing evaluated parentheses as a sign.

## Fix

Every prefix counts again, unless it has a long word, so an omission now causes a refusal. An amount in parentheses is also evaluated as a negative one.

## Test

`rare_rewritings_of_libreoffice_are_refused`.
