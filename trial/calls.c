// calls CLUSTER VOLUME: the C library's blocking calls, in µs.
#include <onecopy.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
static double now() { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e6 + t.tv_nsec / 1e3; }
int main(int c, char **a) {
  OnecopyClient *k; OnecopyVolume *v; OnecopyPage *p; static char b[8192] = "x";
  if (onecopy_connect(a[1], 0, &k) || onecopy_volume_open(k, a[2], &v)) abort();
  for (int i = 0; i < 65536; i++) onecopy_read(v, i, &p, 0), onecopy_page_release(p);
  struct { char *name; int n, span; } r[] = {{"miss", 20000, 65536}, {"hit", 5000000, 64}, {"write", 300, 65536}};
  for (int j = 0; j < 3; j++) {
    double t = now();
    for (int i = 0; i < r[j].n; i++) { long at = i * 40503L % r[j].span;
      if (j == 2 ? onecopy_write(v, at, b, 0, 0) : onecopy_read(v, at, &p, 0)) abort(); else if (j < 2) onecopy_page_release(p); }
    printf("%s %.2f ", r[j].name, (now() - t) / r[j].n);
  }
  onecopy_volume_free(v); onecopy_client_free(k);
}
