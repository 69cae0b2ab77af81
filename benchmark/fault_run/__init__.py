"""One long run under attack, with power cuts, a replaced member and a wiped validator."""
