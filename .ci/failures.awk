# Reads the logs of failed stages, and repeats in about 100 lines what has failed: excerpts of the first tests' output, the end of
# each log that names no test, and the names of the tests. gotestsum lists each failed test after a line "=== FAIL: package test".
# The output of a plain `go test` is repeated without the packages that have passed.

BEGIN { max_excerpt_count = 5; max_name_count = 25; head_size = 8; tail_size = 6; log_tail_size = 40; max_line_length = 200 }

function print_lines(lines, first, last,    line_index) {
  for (line_index = first < 1 ? 1 : first; line_index <= last; line_index++) print substr(lines[line_index], 1, max_line_length)
}

# A failed assertion usually comes first, and a trace or a violation last.
function finish_test() {
  if (test_line_count > 0 && ++excerpt_count <= max_excerpt_count) {
    print test_name
    if (test_line_count <= head_size + tail_size) {
      print_lines(test_lines, 1, test_line_count)
    } else {
      print_lines(test_lines, 1, head_size)
      print "    ..."
      print_lines(test_lines, test_line_count - tail_size + 1, test_line_count)
    }
  }
  test_name = ""; test_line_count = 0
}

function finish_log() {
  finish_test()
  if (log_line_count > 0 && !has_failed_test) {
    print "[" stage "] ended with:"
    print_lines(log_lines, log_line_count - log_tail_size + 1, log_line_count)
  }
  log_line_count = has_failed_test = 0
}

FNR == 1 { finish_log(); stage = FILENAME; sub(/\.log$/, "", stage) }
/^(ok  |\?   )\t/ { next }
{ log_lines[++log_line_count] = $0; delete log_lines[log_line_count - log_tail_size] }
/^(=== (FAIL|SKIP|Failed|Errors)|DONE )/ { finish_test() }
/^=== FAIL: / { test_name = names[++name_count] = "[" stage "] " $0; has_failed_test = 1; next }
test_name != "" && NF > 0 { test_lines[++test_line_count] = $0 }

END {
  finish_log()
  print_lines(names, 1, name_count < max_name_count ? name_count : max_name_count)
  if (name_count > max_name_count) print "and " name_count - max_name_count " more"
}
