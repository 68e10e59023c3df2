# Loaded ahead of one of PostgreSQL's test files, this puts each node that it starts on a volume of
# its own. With LOSE_HOSTS set, a node's directory is also lost whenever the node is down.
package OnVolumes;

use strict;
use warnings FATAL => 'all';
no warnings qw(redefine once);

use File::Path qw(rmtree);
use PostgreSQL::Test::Cluster;
use PostgreSQL::Test::Utils;

my @empty_volumes = split ' ', $ENV{VOLUMES};

sub setting
{
	my ($node, $name) = @_;
	return (run_command([ 'postgres', '-D', $node->data_dir, '-C', $name ]))[0];
}

# The next start copies the node onto the volume.
sub give_volume
{
	my ($node) = @_;
	my $volume = $node->{volume} //= shift(@empty_volumes) // die 'the test has more nodes than volumes';
	my @libraries = grep { $_ ne 'onecopy' } split /,\s*/, setting($node, 'shared_preload_libraries');
	$node->append_conf('postgresql.conf', 'wal_level = replica') if setting($node, 'wal_level') eq 'minimal';
	$node->append_conf('postgresql.conf', "shared_preload_libraries = '@{[ join ',', @libraries, 'onecopy' ]}'");
	$node->append_conf('postgresql.conf', "onecopy.cluster = '$ENV{ONECOPY_CLUSTER}'\nonecopy.volume = '$volume'");
}

# Only the settings are carried over, as tests edit them while a node is down.
sub lose_host
{
	my ($node) = @_;
	my ($data, $lost) = ($node->data_dir, $node->data_dir . '.lost');
	rename $data, $lost or die "$data: $!";
	system_or_bail('onecopy-postgres-agent', 'rebuild', '--volume', $node->{volume}, $data);
	unlink glob "$data/*.signal";
	system_or_bail('cp', glob("$lost/*.conf $lost/*.signal"), $data);
	rmtree $lost;
	print "# rebuilt from $node->{volume}\n";
}

# A backup's settings name the original's volume, and some tests call pg_ctl themselves.
my $restore = \&PostgreSQL::Test::Cluster::init_from_backup;
*PostgreSQL::Test::Cluster::init_from_backup = sub {
	$restore->(@_);
	give_volume($_[0]);
};

my $start = \&PostgreSQL::Test::Cluster::start;
*PostgreSQL::Test::Cluster::start = sub {
	my ($node) = @_;
	my $is_on_a_volume = -e $node->data_dir . '/onecopy_run';
	give_volume($node) unless $is_on_a_volume;
	lose_host($node) if $is_on_a_volume && $ENV{LOSE_HOSTS};
	my $runs = $start->(@_);
	die 'the node is on no volume' if $runs && !-e $node->data_dir . '/onecopy_run';
	print "# started on $node->{volume}\n" if $runs;
	return $runs;
};

if ($ENV{LOSE_HOSTS})
{
	*PostgreSQL::Test::Cluster::restart = sub {
		my ($node, %options) = @_;
		$node->stop;
		return $node->start(%options);
	};
}

# Nodes use only Unix sockets, and trying a TCP port could take it from another test.
*PostgreSQL::Test::Cluster::can_bind = sub { 1 };

1;
