//! A throwaway model of spreading one body among 1,200 on `world`: `rustc -O`, and run it.
const R: [[f64; 8]; 8] = [
    [4., 13., 82., 148., 192., 150., 222., 274.],
    [13., 4., 71., 130., 178., 169., 217., 278.],
    [82., 71., 4., 68., 127., 231., 176., 199.],
    [148., 130., 68., 4., 165., 178., 115., 138.],
    [192., 178., 127., 165., 4., 374., 280., 305.],
    [150., 169., 231., 178., 374., 4., 75., 92.],
    [222., 217., 176., 115., 280., 75., 4., 113.],
    [274., 278., 199., 138., 305., 92., 113., 4.],
];
const S: [usize; 8] = [300, 180, 240, 120, 60, 120, 120, 60];
const N: usize = 1200;
struct G(u64);
impl G {
    fn n(&mut self) -> u64 {
        self.0 ^= self.0 << 13;
        self.0 ^= self.0 >> 7;
        self.0 ^= self.0 << 17;
        self.0
    }
    fn f(&mut self) -> f64 {
        (self.n() >> 11) as f64 / (1u64 << 53) as f64
    }
    fn sh<T>(&mut self, v: &mut [T]) {
        for i in (1..v.len()).rev() {
            let j = self.n() as usize % (i + 1);
            v.swap(i, j)
        }
    }
}
#[derive(Clone, Copy, Debug)]
enum O {
    Rand,
    Near,
    Far,
    Q,
    QR,
}
#[derive(Clone, Copy, Debug)]
struct C {
    k: usize,
    m: usize,
    g: usize,
    o: O,
    lo: O,
    f: f64,
    pool: usize,
    pace: f64,
}
fn ord(o: O, rank: usize, g: &mut G) -> f64 {
    let r = rank as f64;
    match o {
        O::Rand => g.f(),
        O::Near => r,
        O::Far => -r,
        O::Q => {
            if rank < 860 {
                -r
            } else {
                r
            }
        }
        O::QR => {
            if rank < 860 {
                g.f()
            } else {
                r
            }
        }
    }
}
fn main() {
    let reg: Vec<usize> = (0..8).flat_map(|r| vec![r; S[r]]).collect();
    let mut g = G(88172645463325252);
    let d = |a: usize, b: usize| R[reg[a]][reg[b]] / 2.;
    let rank: Vec<Vec<usize>> = (0..N)
        .map(|a| {
            let mut v: Vec<(f64, usize)> = (0..N).map(|b| (d(a, b) + g.f() * 2., b)).collect();
            v.sort_by(|x, y| x.0.total_cmp(&y.0));
            let mut r = vec![0; N];
            for (i, x) in v.iter().enumerate() {
                r[x.1] = i
            }
            r
        })
        .collect();
    let run = |c: C, host: f64| {
        let mut g = G(1234567);
        let (mut q, mut qw, mut a, mut aw) = (0., 0f64, 0., 0f64);
        for l in (0..20).map(|i| i * 60 + 7) {
            let mut rel: Vec<usize> = (0..N).filter(|&r| rank[l][r] < c.pool).collect();
            g.sh(&mut rel);
            let mut h: Vec<(f64, usize, usize)> = (0..c.m * c.g)
                .map(|i| {
                    let r = rel[i % rel.len()];
                    (ord(c.lo, rank[l][r], &mut g), r, i % c.g)
                })
                .collect();
            h.sort_by(|x, y| x.0.total_cmp(&y.0));
            let mut h: Vec<_> =
                h.iter().enumerate().map(|(i, x)| (i as f64 * c.pace + d(l, x.1), x.1, x.2)).collect();
            h.sort_by(|x, y| x.0.total_cmp(&y.0));
            let mut free = vec![0f64; N];
            let mut ev = vec![];
            let mut lf = 0f64;
            for (t, r, p) in h {
                lf = lf.max(t) + host;
                let mut to: Vec<(f64, usize)> = (0..N)
                    .filter(|&v| v % c.g == p && (rank[v][r] as f64) < c.f * N as f64)
                    .map(|v| (ord(c.o, rank[r][v], &mut g), v))
                    .collect();
                to.sort_by(|x, y| x.0.total_cmp(&y.0));
                free[r] = free[r].max(lf);
                for (_, v) in to {
                    free[r] += c.pace;
                    ev.push((free[r] + d(r, v), r, v))
                }
            }
            ev.sort_unstable_by(|x, y| x.0.total_cmp(&y.0));
            let mut hf = vec![0f64; 240];
            let mut got = vec![vec![]; N];
            for (t, r, v) in ev {
                hf[r / 5] = hf[r / 5].max(t) + host;
                got[v].push(hf[r / 5])
            }
            let mut b: Vec<f64> = got
                .iter_mut()
                .map(|x| {
                    x.sort_by(f64::total_cmp);
                    if x.len() < c.k {
                        999.
                    } else {
                        x[..c.k].iter().fold(0f64, |f, &t| f.max(t) + c.pace.max(host * 2.5))
                    }
                })
                .collect();
            let mut v: Vec<f64> = (0..N).map(|i| b[i] + d(i, 500)).collect();
            v.sort_by(f64::total_cmp);
            b.sort_by(f64::total_cmp);
            q += v[800] / 20.;
            qw = qw.max(v[800]);
            a += b[1187] / 20.;
            aw = aw.max(b[1187] - v[800]);
        }
        format!("q {q:4.0} worst {qw:4.0} all {a:4.0} lag {aw:4.0}")
    };
    let mut cs = vec![];
    for (k, m) in [(43, 107), (157, 322), (400, 800)] {
        let b = C { k, m, g: 1, o: O::Rand, lo: O::Rand, f: 1., pool: N, pace: 0.06 };
        cs.extend([
            C { pace: 0., pool: 30, ..b },
            C { pace: 0., ..b },
            b,
            C { o: O::Near, ..b },
            C { o: O::Far, ..b },
            C { o: O::Q, ..b },
            C { o: O::QR, ..b },
            C { g: 2, ..b },
            C { g: 3, ..b },
            C { g: 4, ..b },
        ]);
        let b = C {
            o: O::Q,
            g: if k < 100 {
                3
            } else if k < 200 {
                2
            } else {
                1
            },
            ..b
        };
        cs.extend([b, C { lo: O::Q, ..b }, C { lo: O::Far, ..b }, C { lo: O::Near, ..b }]);
        let b = C { lo: O::Q, ..b };
        cs.extend([
            C { f: 0.7, ..b },
            C { f: 0.62, ..b },
            C { m: k * 14 / 10, ..b },
            C { m: k * 14 / 10, pool: 800, ..b },
            C { m: k * 14 / 10, pool: 600, ..b },
            C { m: k * 14 / 10, pool: 600, o: O::Rand, lo: O::Rand, ..b },
            C { m: k * 14 / 10, pool: 400, ..b },
            C { m: k * 12 / 10, pool: 600, ..b },
            C { m: k * 12 / 10, pool: 400, ..b },
            C { m: k * 12 / 10, pool: 240, ..b },
            C { m: k * 12 / 10, pool: 400, g: b.g + 1, ..b },
            C { m: k * 3, f: 0.5, ..b },
            C { m: k * 3, f: 0.5, g: 1, ..b },
        ]);
    }
    std::thread::scope(|s| {
        let hs: Vec<_> = cs
            .chunks(9)
            .map(|cs| {
                s.spawn(|| {
                    cs.iter()
                        .map(|&c| {
                            format!(
                                "k{} m{} g{} {:?}/{:?} f{} pool{} p{}\t| {} | {}\n",
                                c.k,
                                c.m,
                                c.g,
                                c.o,
                                c.lo,
                                c.f,
                                c.pool,
                                c.pace,
                                run(c, 0.),
                                run(c, 0.04)
                            )
                        })
                        .collect::<String>()
                })
            })
            .collect();
        for h in hs {
            print!("{}", h.join().unwrap())
        }
    });
}
